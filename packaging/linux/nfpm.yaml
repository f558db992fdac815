# The Debian and RPM packages. "make dist" runs this in an archive's folder.
name: pgcarpool
arch: ${ARCH}
version: ${VERSION}
section: database
maintainer: The pgcarpool project
description: A PostgreSQL proxy that merges many clients' single-row writes
license: MIT
contents:
  - {src: pgcarpool, dst: /usr/bin/pgcarpool}
  - {src: packaging/pgcarpool.service, dst: /usr/lib/systemd/system/pgcarpool.service}
  - {dst: /etc/pgcarpool, type: dir}
  - src: packaging/pgcarpool.toml
    dst: /etc/pgcarpool/pgcarpool.toml
    type: config|noreplace
    file_info: {mode: 0640, group: pgcarpool}
  - {src: "*.md", dst: /usr/share/doc/pgcarpool/}
  - {src: LICENSE, dst: /usr/share/doc/pgcarpool/LICENSE}
  - {src: changelog, dst: /usr/share/doc/pgcarpool/changelog, type: tree}
  - {src: docs, dst: /usr/share/doc/pgcarpool/docs, type: tree}
  - {src: packaging, dst: /usr/share/doc/pgcarpool/packaging, type: tree}
scripts:
  preinstall: packaging/linux/before-install
  postinstall: packaging/linux/after-install
  preremove: packaging/linux/before-removal
overrides:
  deb: {depends: [passwd]}
  rpm: {depends: [shadow-utils]}
