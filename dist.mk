# `make dist` writes the static binary, its companion, a tarball and a Debian package to dist/.
# Example: make dist VERSION=1.2.0 GOARCH=arm64
# With a person model: MODEL=FILE MODEL_LICENSE=FILE ONNXRUNTIME=libonnxruntime.so ONNXRUNTIME_LICENSE=FILE
DIST_DIRECTORY ?= dist

.PHONY: dist
dist:
	VERSION='$(VERSION)' GOARCH='$(GOARCH)' scripts/build-dist '$(DIST_DIRECTORY)'
