version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, misspell, revive, unconvert]
  settings:
    depguard:
      rules:
        product:
          files: ['**/internal/**', '!$test', '!**/internal/{simulation,lab,testutil}/**', '!**/internal/cli/{up,launcher}/**']
          deny:
            - {pkg: github.com/faircam/faircam/internal/simulation, desc: cmd/faircam injects what a simulation needs}
            - {pkg: github.com/faircam/faircam/internal/lab, desc: the harness drives the product from outside}
            - {pkg: github.com/faircam/faircam/internal/testutil, desc: only tests may import it}
        libraries:
          files: ['**/internal/{activity,api,base,cluster,detector,eventlog,media,videolog}/**', '!$test']
          deny:
            - {pkg: github.com/faircam/faircam/internal/role, desc: roles import libraries and not the reverse}
        layers:
          files: ['**/internal/{base,cluster,media}/**', '!$test']
          deny:
            - {pkg: github.com/faircam/faircam/internal/videolog, desc: the logs import cluster and not the reverse}
            - {pkg: github.com/faircam/faircam/internal/eventlog, desc: the logs import cluster and not the reverse}
        segment:
          files: ['**/internal/media/segment/**', '!$test']
          deny:
            - {pkg: github.com/faircam/faircam/internal/cluster, desc: the segment format is below cluster}
    forbidigo:
      forbid: [{pattern: '^synctest\.Test$', msg: 'use clocktest.Run, which does not crash the race detector'}]
  exclusions:
    presets: [std-error-handling]
    paths: [web/node_modules]
formatters:
  enable: [gofmt, goimports]
run:
  allow-parallel-runners: true
