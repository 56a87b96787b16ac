TOOLS := $(CURDIR)/.tools
export PATH := $(TOOLS)/bin:$(PATH):/usr/sbin

.PHONY: build tools test lint

build:
	CGO_ENABLED=0 go build -o bin/faircam ./cmd/faircam

tools:
	scripts/install-tools $(TOOLS)

include web.mk dist.mk

test: tools build web-test
	FAIRCAM_TEST_EXECUTABLE=$(CURDIR)/bin/faircam go test -race -p 2 -timeout 60m ./...

lint: tools web-lint web-check-bundle
	golangci-lint run
	shellcheck .ci/run scripts/* deploy/debian/postinst deploy/debian/prerm
