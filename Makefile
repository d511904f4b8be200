# Each target first installs the Debian packages that it needs and that are missing.

# Debian's interpreter, which sees the python3-* packages.
PYTHON ?= /usr/bin/python3
JOBS ?= $(shell nproc)
PREFIX ?= /usr/local
FARPIPE_PEER_PYTHON ?= $(CURDIR)/build-peer/bin/python
# The tests of s3:// URLs are skipped without this prefix of pytest's command.
WITH_S3_SERVER = $(if $(wildcard build-s3/bin/weed),$(PYTHON) scripts/run_with_s3_server.py build-s3/bin/weed)

CXX_FILES = $(shell git ls-files '*.cc' '*.h')
PYTHON_FILES = $(shell git ls-files '*.py')

.PHONY: all demo install package peer s3-server test test-asan test-tsan stress simulate fuzz lint format clean
.NOTPARALLEL:

all:
	@scripts/install_packages.sh build
	test -f build/build.ninja || cmake --preset release -DFARPIPE_BUILD_TESTS=OFF
	cmake --build build --parallel $(JOBS) --target farpipe

demo: all
	scripts/run_demo.sh

install: all
	cmake --install build --prefix $(PREFIX) --strip

package: all
	cpack --config build/CPackConfig.cmake -B dist
	rm -rf dist/_CPack_Packages

# Current releases of the programs that the benchmarks and tests compare against. Needs micromamba.
# The tests that use them are skipped until this environment exists.
peer:
	micromamba $(if $(wildcard build-peer/conda-meta),install,create) --yes --quiet \
	  --prefix $(CURDIR)/build-peer --channel conda-forge python=3.12 pytorch-cpu numpy \
	  transformers sentencepiece tensorboard tokenizers pyarrow-core libparquet

# SeaweedFS, which the test targets then start on loopback. Needs micromamba.
s3-server:
	test -x build-s3/bin/weed || micromamba create --yes --quiet --prefix $(CURDIR)/build-s3 \
	  --channel conda-forge 'seaweedfs>=4.18'

# $(call run_cxx_tests,preset,build directory)
define run_cxx_tests
	@scripts/install_packages.sh build test
	cmake --preset $(1) -DFARPIPE_BUILD_TESTS=ON
	cmake --build $(2) --parallel $(JOBS)
	ctest --test-dir $(2) --parallel $(JOBS) --output-on-failure --no-tests=error
endef

# An end-to-end test uses about 0.7 cores.
test:
	$(call run_cxx_tests,release,build)
	FARPIPE_PEER_PYTHON=$(wildcard $(FARPIPE_PEER_PYTHON)) $(WITH_S3_SERVER) \
	  $(PYTHON) -m pytest --numprocesses $$(($(JOBS) < 6 ? 4 : $(JOBS) * 3 / 4)) --durations 10

test-asan test-tsan: test-%:
	$(call run_cxx_tests,$*,build-$*)
	FARPIPE_BINARY=build-$*/farpipe $(WITH_S3_SERVER) \
	  $(PYTHON) -m pytest -m sanitized --numprocesses $$(($(JOBS) / 4 + 1))

# Repeats Python tests with injected delays. For example:
#   make stress STRESS_ARGUMENTS='--repeat 12 tests/end_to_end/test_forks.py'
STRESS_ARGUMENTS ?= --repeat 3 tests/end_to_end
stress: all
	@scripts/install_packages.sh test
	FARPIPE_PEER_PYTHON=$(wildcard $(FARPIPE_PEER_PYTHON)) $(WITH_S3_SERVER) \
	  $(PYTHON) scripts/stress_tests.py --jobs $(JOBS) $(STRESS_ARGUMENTS)

# The expected failures are bugs M624 and A625 of journal/bugs.md.
simulate:
	@scripts/install_packages.sh build test
	cmake --preset release -DFARPIPE_BUILD_TESTS=ON
	cmake --build build --parallel $(JOBS) --target simulate
	build/tests/simulation/simulate --count 2500
	build/tests/simulation/simulate --count 500 --lost-sites
	build/tests/simulation/simulate --count 1000 --ends --expected-failures 641 791
	build/tests/simulation/simulate --count 200 --divided-updates
	build/tests/simulation/simulate --count 200 --divided-updates --faulty-machine
	build/tests/simulation/simulate --count 150 --segmented-updates
	build/tests/simulation/simulate --count 40 --segmented-updates --lost-sites
	build/tests/simulation/simulate --count 200 --partial-delay
	build/tests/simulation/simulate --count 60 --partial-delay --lost-sites

fuzz:
	@scripts/install_packages.sh build test fuzz
	cmake --preset fuzz
	cmake --build build-fuzz --parallel $(JOBS) --target fuzz
	scripts/fuzz.sh

lint:
	@scripts/install_packages.sh build test lint
	cmake --preset release -B build-lint -DFARPIPE_BUILD_TESTS=ON
	@clang-format --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy $(filter-out tests/%,$(PYTHON_FILES))
	git ls-files '*.cc' | xargs -P $(JOBS) -n 1 clang-tidy -p build-lint --quiet

format:
	@scripts/install_packages.sh lint
	@clang-format -i $(CXX_FILES)

clean:
	rm -rf build build-asan build-tsan build-fuzz build-lint build-planted build-peer build-s3 dist
