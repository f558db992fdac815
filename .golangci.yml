version: "2"

run:
  build-tags: [drivers, packaging]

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
        - (*pgcarpool/internal/backend.Conn).SetDeadline
        - (*net.conn).SetDeadline
        - (*pgcarpool/internal/dock.Conn).SetDeadline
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
        leaves:
          files: ["**/internal/wire/*", "**/internal/sqltext/*", "**/internal/cancel/*", "!$test"]
          deny:
            - {pkg: pgcarpool/, desc: this package depends on no other of ours}
        below-merge:
          files:
            - "**/internal/{auth,backend,batch,catalog,flush,notify,plan,pool,value}/**"
            - "!$test"
          deny:
            - {pkg: pgcarpool/internal/merge, desc: merge is built on this package}
            - {pkg: pgcarpool/internal/session, desc: session is built on this package}
        below-session:
          files: ["**/internal/merge/**", "!$test"]
          deny:
            - {pkg: pgcarpool/internal/session, desc: session is built on merge}
        below-server:
          files:
            - "**/internal/{auth,backend,batch,catalog,flush,merge,notify,plan,pool,session,value}/**"
            - "!$test"
          deny:
            - {pkg: pgcarpool/internal/admin, desc: the console is built on this package}
            - {pkg: pgcarpool/internal/config, desc: a package defines its own settings}
            - {pkg: pgcarpool/internal/server, desc: the server is built on this package}
        product:
          files:
            - "**/cmd/pgcarpool/**"
            - "**/internal/**"
            - "!**/internal/{bench,localpg,relay}/**"
            - "!$test"
          deny:
            - {pkg: pgcarpool/internal/bench, desc: the proxy does not ship its test tools}
            - {pkg: pgcarpool/internal/localpg, desc: the proxy does not ship its test tools}
            - {pkg: pgcarpool/internal/relay, desc: the proxy does not ship its test tools}
            - {pkg: pgcarpool/test, desc: the proxy does not ship its test tools}
