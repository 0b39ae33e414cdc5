# Entry points for building, running and testing Tidemark on Debian 12. docs/development.md describes them.

JOBS ?= $(shell nproc)
# Every pytest worker runs a cluster of several processes, which mostly wait.
PYTEST_WORKERS ?= $(shell echo $$(( (3 * $(JOBS) + 1) / 4 )))
# `use` optimizes with the committed profile. An empty value builds faster.
PROFILE ?= use
PYTHON := build/venv/bin/python

.NOTPARALLEL:
.PHONY: build loadgen driver-clients run packages python-environment test unit-test cluster-test differential-test lint test-asan test-tsan
.PHONY: history-client fault-tools fault-test fault-test-planted-bugs archive-test write-pairs-test audit audit-rolling-restart
.PHONY: configure profile release-binary previous-releases package clean

build: packages configure
	ninja -C build/release -j $(JOBS) tidemark

loadgen: packages
	cd bench/loadgen && go build -buildvcs=false -o ../../build/bench/ . ./tenantgen

history-client: packages
	cd tests/fault/history/client && go build -buildvcs=false -o ../../../../build/history .
	cd tests/fault/history/client && go build -buildvcs=false -o ../../../../build/linearizability ./linearizability

fault-tools: build history-client python-environment
	ninja -C build/release disk_faults plant_row wall_offset clock_stop slow_disk wan_redirect

run: build loadgen python-environment
	@scripts/run_demo.sh

driver-clients: packages
	scripts/build_driver_clients.sh

packages:
	@scripts/install_packages.sh

configure:
	@test -f build/release/build.ninja && grep -qx 'TIDEMARK_PROFILE:STRING=$(PROFILE)' build/release/CMakeCache.txt \
	  || cmake -G Ninja -B build/release -DTIDEMARK_PROFILE=$(PROFILE)

profile: packages loadgen python-environment
	cmake -G Ninja -B build/instrumented -DTIDEMARK_PROFILE=generate
	ninja -C build/instrumented -j $(JOBS) tidemark
	TIDEMARK_BINARY=$(CURDIR)/build/instrumented/tidemark PYTHONPATH=tests $(PYTHON) -m bench.profile.train

python-environment: build/venv/requirements.txt

build/venv/requirements.txt: scripts/requirements.txt
	scripts/install_packages.sh python3-venv
	/usr/bin/python3 -m venv build/venv
	$(PYTHON) -m pip install --quiet --disable-pip-version-check --requirement $<
	cp $< $@

test: unit-test cluster-test

unit-test: packages configure
	ninja -C build/release -j $(JOBS)
	ctest --test-dir build/release --parallel $(JOBS) --output-on-failure
	/usr/bin/python3 tests/simulation/planted_bugs.py build/release
	cd bench/loadgen && go test ./...
	cd tests/fault/history/client && go test ./...

cluster-test: fault-tools loadgen driver-clients previous-releases python-environment
	scripts/install_packages.sh chromium chromium-sandbox
	scripts/run_cluster_tests.sh $(PYTEST_WORKERS) $(PYTEST_ARGUMENTS)

FAULTS ?= 1200
fault-test: fault-tools
	PYTHONPATH=tests $(PYTHON) -m fault.history --faults $(FAULTS) $(ARGUMENTS)

fault-test-planted-bugs: fault-tools loadgen
	PYTHONPATH=tests $(PYTHON) -m fault.history.planted_bugs $(ARGUMENTS)

archive-test: build python-environment
	PYTHONPATH=tests $(PYTHON) -m fault.archive_trial $(ARGUMENTS)

write-pairs-test: fault-tools driver-clients
	PYTHONPATH=tests $(PYTHON) -m fault.write_pairs $(ARGUMENTS)

# In a user namespace, the audit may create the network namespaces in which it drops packets.
audit: fault-tools loadgen
	scripts/install_packages.sh nftables
	PYTHONPATH=tests unshare --map-root-user $(PYTHON) -m audit $(ARGUMENTS)

audit-rolling-restart: build driver-clients python-environment
	PYTHONPATH=tests $(PYTHON) -m audit.rolling_restart $(ARGUMENTS)

differential-test: build python-environment
	$(PYTHON) -m pytest tests/differential $(PYTEST_ARGUMENTS)

lint: packages configure
	ninja -C build/release -j $(JOBS)
	ninja -C build/release -t missingdeps
	scripts/lint.sh

test-asan: SANITIZER := address,undefined
test-tsan: SANITIZER := thread
test-tsan: export TSAN_OPTIONS := suppressions=$(CURDIR)/scripts/tsan_suppressions.txt
test-asan test-tsan: test-%: packages
	cmake -G Ninja -B build/$* -DTIDEMARK_SANITIZER=$(SANITIZER)
	ninja -C build/$* -j $(JOBS)
	ctest --test-dir build/$* --parallel $(JOBS) --output-on-failure

release-binary: packages
	/usr/bin/python3 scripts/build_release.py --jobs $(JOBS) --release "$(RELEASE)"

previous-releases: packages
	/usr/bin/python3 scripts/build_release.py --jobs $(JOBS) --previous

package: build
	scripts/build_package.sh build

# Runs bench/NAME.py. ARGUMENTS=--help lists its options.
BENCHMARKS := bench-archive bench-backup bench-compare bench-memory bench-latency bench-failure bench-faults bench-emulator bench-onboarding bench-tables bench-fairness
BENCHMARKS += bench-conditional bench-indexes bench-link-resets bench-catch-up bench-rebuild bench-replace bench-slow-replica
BENCHMARKS += bench-cost bench-growth bench-idle bench-capacity bench-large-node bench-write-amplification bench-costly-statements
BENCHMARKS += bench-large-rows bench-logins bench-operations bench-overload bench-overload-recovery bench-roll bench-saltmere bench-time-servers
.PHONY: $(BENCHMARKS)
bench-onboarding bench-faults: driver-clients
bench-faults: fault-tools
bench-saltmere: previous-releases
bench-link-resets: history-client
$(BENCHMARKS): bench-%: build loadgen python-environment
	PYTHONPATH=tests $(PYTHON) -m bench.$(subst -,_,$*) $(ARGUMENTS)

clean:
	rm -rf build
