version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, misspell, revive, unconvert]
  exclusions:
    presets: [std-error-handling]
    paths: [web/node_modules]
formatters:
  enable: [gofmt, goimports]
run:
  allow-parallel-runners: true
