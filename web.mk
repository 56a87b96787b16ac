# Targets of the console in web/. The tools target installs Node.js and Chromium.
.PHONY: web-bundle web-check-bundle web-lint web-test web-types

WEB_MODULES := web/node_modules/.package-lock.json

$(WEB_MODULES): web/package-lock.json | tools
	cd web && npm ci --no-audit --no-fund --ignore-scripts --loglevel error

web-bundle: $(WEB_MODULES)
	cd web && npm run build

# Fails when the committed web/dist is not what the sources build.
web-check-bundle: $(WEB_MODULES)
	cd web && npm run build -- --logLevel warn --emptyOutDir --outDir node_modules/.cache/dist
	@diff -rq web/dist web/node_modules/.cache/dist || { echo 'web/dist is out of date: run "make web-bundle" and commit it' >&2; exit 1; }

# Generates web/src/api/schema.d.ts, which only the type checker reads.
web-types: $(WEB_MODULES)
	cd web && npm run types

web-lint: web-types
	cd web && npm run lint

web-test: $(WEB_MODULES) build
	cd web && npm test && FAIRCAM_TEST_EXECUTABLE=$(CURDIR)/bin/faircam npm run test:browser
