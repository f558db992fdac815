version: "2"

run:
  allow-serial-runners: true
  build-tags: [drivers, packaging, patroni]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt]

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocognit
    - gocritic
    - intrange
    - makezero
    - modernize
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign

  exclusions:
    presets: [std-error-handling]
    rules:
      - path: _test\.go
        linters: [gocognit]

  settings:
    errcheck:
      # These fail only on a closed socket, which the next read or write reports.
      exclude-functions:
        - (net.Conn).SetDeadline
        - (net.Conn).SetReadDeadline
        - (net.Conn).SetWriteDeadline
        - (*net.TCPConn).SetLinger
        - (*github.com/pgcarpool/pgcarpool/internal/upstream/backend.Conn).SetDeadline
        - (*net.conn).SetDeadline
        - (*github.com/pgcarpool/pgcarpool/internal/front/dock.Conn).SetDeadline
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck, disableChecksOnConstants, disableChecksOnMethods]
        - name: file-length-limit
          arguments: [{max: 500, skipComments: true, skipBlankLines: true}]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: var-naming

    # Imports point from the client's socket towards the database, never back.
    depguard:
      rules:
        formats:
          files: ["**/internal/pg/{wire,sqltext}/*", "**/internal/front/cancel/*", "!$test"]
          deny:
            - {pkg: github.com/pgcarpool/pgcarpool/, desc: this package depends on no other of ours}
        upstream:
          files: ["**/internal/{pg,upstream}/**", "**/internal/front/auth/*", "!$test"]
          deny:
            - {pkg: github.com/pgcarpool/pgcarpool/internal/merge, desc: merge is built on this package}
            - {pkg: github.com/pgcarpool/pgcarpool/internal/session, desc: session is built on this package}
        merge:
          files: ["**/internal/merge/**", "!$test"]
          deny:
            - {pkg: github.com/pgcarpool/pgcarpool/internal/session, desc: session is built on merge}
        below-listener:
          files: ["**/internal/{pg,upstream,merge,session}/**", "**/internal/front/auth/*", "!$test"]
          deny:
            - {pkg: github.com/pgcarpool/pgcarpool/internal/operate, desc: the console and the settings are built on this package}
            - {pkg: github.com/pgcarpool/pgcarpool/internal/front/listener, desc: the listener is built on this package}
        product:
          files: ["**/cmd/pgcarpool/**", "**/internal/**", "!**/internal/testkit/**", "!$test"]
          deny:
            - {pkg: github.com/pgcarpool/pgcarpool/internal/testkit, desc: the proxy does not ship its test tools}
            - {pkg: github.com/pgcarpool/pgcarpool/test, desc: the proxy does not ship its test tools}
