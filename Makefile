TOOLS := $(CURDIR)/.tools
export PATH := $(TOOLS)/bin:$(PATH):/usr/sbin
export FAIRCAM_ONNXRUNTIME_LIBRARY ?= $(TOOLS)/onnxruntime/lib/libonnxruntime.so

.PHONY: benchmark-age benchmark-footage benchmark-search build compile-tests reference tools lint
.PHONY: test test-audit test-packages test-scenarios test-simulation test-unsharded

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

tools:
	scripts/install-tools $(TOOLS)

include web.mk dist.mk

TEST_ENVIRONMENT := FAIRCAM_TEST_EXECUTABLE=$(CURDIR)/bin/faircam
# -parallel bounds the in-process clusters of one test binary; see journal/test-reliability.md.
GO_TEST := $(TEST_ENVIRONMENT) go test -race -parallel 4 -timeout 60m
# These packages judge the promises' time limits on real processes, so each has CPUs of its own.
CLUSTER_PACKAGES := ./test/cameras ./scenarios ./test/audit
# Most tests of these use one CPU, and together take over 5 minutes.
SHARDED_PACKAGES := ./internal/role/capture ./internal/role/control
# These take longest of the others, so they start first.
SLOW_PACKAGES := ./internal/role/gateway ./internal/role/gateway/output ./internal/role/record/volume ./internal/videolog/protocol

# Compiling fills the page cache with unwritten data, which would delay the tests' fsyncs.
compile-tests: tools build $(WEB_MODULES)
	go list -race -test -deps -export ./... >/dev/null

test: compile-tests
	sync
	scripts/run-side-by-side 10 'make test-packages' 6 'make -o tools -o build web-test' 9 'make test-scenarios' 5 'make test-audit'

test-scenarios:
	$(GO_TEST) ./scenarios

test-audit:
	$(GO_TEST) -p 1 ./test/audit ./test/cameras

test-packages:
	$(MAKE) --jobs --keep-going --output-sync test-unsharded $(SHARDED_PACKAGES:./%=test-shards/%)

test-unsharded:
	$(GO_TEST) -p 6 $(SLOW_PACKAGES) \
		$$(go list ./... | grep -vxF "$$(go list $(CLUSTER_PACKAGES) $(SHARDED_PACKAGES) $(SLOW_PACKAGES))")

test-shards/%:
	$(TEST_ENVIRONMENT) scripts/run-shards $* 3

# Ages the event store, the video store and the control state to 400 days, and fails if a cost doubles after day 30.
benchmark-age:
	FAIRCAM_BENCHMARK_AGE=1 go test -count 1 -timeout 60m -v -run '^TestAge$$' \
		./internal/eventlog/store ./internal/role/record/volume ./internal/role/control

# Scores the detectors on real video and measures their cost. test/footage/doc.go lists the files of FOOTAGE.
benchmark-footage: tools build
	FAIRCAM_FOOTAGE='$(abspath $(or $(FOOTAGE),$(error set FOOTAGE to the directory of the clips and the model)))' \
		FAIRCAM_TEST_EXECUTABLE=$(CURDIR)/bin/faircam go test -count 1 -timeout 60m -v ./test/footage

# Times searches beside 6,000 simulated cameras. test/search/doc.go says what it needs.
benchmark-search: build
	FAIRCAM_SEARCH_CAMERAS=6000 FAIRCAM_TEST_EXECUTABLE=$(CURDIR)/bin/faircam go test -count 1 -v ./test/search

reference:
	go test ./cmd/faircam -run TestReferenceListsTodaysFlags -update

lint: tools web-lint web-check-bundle
	golangci-lint run
	shellcheck .ci/run scripts/* deploy/debian/postinst deploy/debian/prerm

# The race detector makes the single-threaded simulations 20 times slower and has nothing to find in them.
test-simulation: tools
	go test ./internal/role/control/planner ./internal/role/record/parity # their large simulations skip under -race
	go test ./internal/videolog/protocol -seeds 2000
	go test ./internal/role/capture/analysis -run 'HealthyOwners|StandbyAlertsWhen|StandbyOnSlow' -seeds 2000
	scripts/run-seeds internal/role/control DeletionSimulationKeeps 2000
	scripts/run-seeds internal/role/capture 'DrainsOfAnOrdinary|OwnerChangesBetween|StackedFaults' 2000
