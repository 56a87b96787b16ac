version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, forbidigo, misspell, revive, unconvert]
  settings:
    forbidigo:
      forbid: [{pattern: '^synctest\.Test$', msg: 'use clocktest.Run, which does not crash the race detector'}]
  exclusions:
    presets: [std-error-handling]
    paths: [web/node_modules]
formatters:
  enable: [gofmt, goimports]
run:
  allow-parallel-runners: true
