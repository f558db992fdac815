# Without a tag, a build is the latest release and its commit.
RELEASE = $(shell sed -n 's/^const latestRelease = "\(.*\)"/\1/p' cmd/pgcarpool/version.go)
VERSION ?= $(or $(shell git describe --tags --dirty 2>/dev/null),$(RELEASE)$(addprefix +,$(shell git describe --always --dirty 2>/dev/null)))
PLATFORMS ?= linux-amd64 linux-arm64
DIST ?= dist
GO_BUILD = CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)'
GOLANGCI_LINT = go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
NFPM = $(CURDIR)/.cache/nfpm
# A package's version starts with numbers, and the commits behind a tag must sort after it.
PACKAGE_VERSION = $(shell echo '$(VERSION)' | sed -E 's/^v//; s/\+.*//; s/-([0-9]+)-g/+\1.g/; s/-dirty/.dirty/; /^[0-9]+\.[0-9]+\./!s/^/0.0.0+/')
# An archive has the manual alone, so its links to the journal and the code become text.
UNLINK_SOURCE = sed -E -z -i 's,\[([^][]*)\]\((\.\./)?((journal|cmd|internal|scripts|test|\.ci)/[^)]*)\),\1 (in the source: `\3`),g'

.PHONY: build demo soak test test-long test-versions test-affinity test-defaults test-smallest test-race race-units race-campaign test-drivers test-packaging test-patroni test-known test-checker lint dist clean

build:
	$(GO_BUILD) -o bin/ ./cmd/...

demo: build
	scripts/with-postgres bin/carpoolbench demo --binary bin/pgcarpool

soak: build
	scripts/with-postgres bin/carpoolbench faults soak --duration 30m --clients 1000 --rate 3000 --seed $$(date +%s)

# The black-box tests build the proxy themselves, which Go's test cache cannot see.
# Each runs a server, a node and many clients, which together keep about three cores busy. Vetting is left to lint.
PARALLEL ?= $(shell echo $$(( $$(nproc) / 3 + 2 )))
PACKAGES_AT_ONCE ?= 3
GO_TEST = scripts/with-postgres go test -vet=off -p $(PACKAGES_AT_ONCE) -parallel $(PARALLEL) -count=1 -timeout=60m
LONG_NAMES = $(shell grep -v '^\#' test/long.txt | xargs | tr ' ' '|')
LONG = ^($(LONG_NAMES))$$
test:
	$(GO_TEST) -skip '$(LONG)' ./test/... ./...

# Only the packages that have such tests are linked. The longest go first.
LONG_FILES = $(shell grep -rlE --include='*_test.go' --exclude-dir=drivers --exclude-dir=packaging '^func ($(LONG_NAMES))\b' cmd internal test)
test-long:
	$(GO_TEST) -run '$(LONG)' ./test/merging ./test/sessions ./test/campaigns $(addprefix ./,$(sort $(dir $(LONG_FILES))))

# The tests of merging for further servers: fewer seeds, no pairs of cases, and no PostGIS.
test-versions:
	PGCARPOOL_BACKEND_AFFINITY=true $(GO_TEST) -skip 'InPairs$$|^TestPostGIS$$|^TestExtensionsNotices' ./test/merging -schemas 15

# The other suites run with backend-affinity off, so that clients meet on backends. This is the default's turn.
test-affinity:
	PGCARPOOL_BACKEND_AFFINITY=true $(GO_TEST) -skip '$(LONG)' ./test/sessions

# The comparisons with direct connections, under the users' limits. The campaigns of test-long have those too.
# Only max-hold is raised, since unreadable code is rightly refused after a stall of the machine.
COMPARISONS = ^(TestScripts|TestRandomSessions|TestSessionIsFollowedPastItsBounds|TestCrowdOverflowsEachCache)$$
test-defaults:
	PGCARPOOL_TEST_USERS_LIMITS=1 PGCARPOOL_MAX_HOLD=1h $(GO_TEST) -run '$(COMPARISONS)' ./test/sessions

# Those and a campaign, with each cache and room at its smallest. An upgrade takes two processes, of four backends each.
SMALLEST = env $(shell cat test/harness/smallest.env)
test-smallest:
	$(SMALLEST) $(GO_TEST) -run '$(COMPARISONS)' ./test/sessions
	$(SMALLEST) PGCARPOOL_MAX_BACKENDS=8 $(GO_TEST) -run '^TestShortCampaign$$' ./test/campaigns

# Needs a C compiler. A node that finds a race goes on, and leaves a report.
RACE = $(CURDIR)/bin/race
test-race: race-units race-campaign

# The longest packages go first.
race-units:
	$(GO_TEST) -race ./cmd/... ./internal/merge ./internal/testkit/bench/audit ./internal/...

race-campaign:
	rm -rf $(RACE)
	go build -race -o $(RACE)/ ./cmd/pgcarpool
	PGCARPOOL_BACKEND_AFFINITY=true PGCARPOOL_TEST_BINARY=$(RACE)/pgcarpool GORACE=log_path=$(RACE)/report $(GO_TEST) -run '^TestShortCampaign$$' ./test/campaigns
	! grep -r --include='report.*' '' $(RACE)

test-drivers:
	PGCARPOOL_BACKEND_AFFINITY=true scripts/with-postgres test/drivers/run -parallel $(PARALLEL)

# Needs root, dpkg, rpm, systemd-analyze, helm, haproxy, nft, ip and promtool. The tests have no network.
test-packaging: $(NFPM)
	go mod download
	scripts/with-postgres go test -tags packaging -count=1 ./test/packaging

# Needs root, patroni, etcd, ip and nsenter. It takes minutes, most of them Patroni's ttl, so CI leaves it out.
test-patroni:
	scripts/with-postgres go test -tags patroni -count=1 -timeout=30m -v ./test/patroni $(PATRONI_FLAGS)

# Runs the cases of fixed and open bugs. Needs what test-packaging does, and Debian's python3 with psycopg 2 and 3 and asyncpg.
test-known: build
	test/known/run $(KNOWN_FLAGS)

# A fault campaign that shares no code with the product, on the first server in PGCARPOOL_PG_BIN. See test/checker/README.md.
test-checker: build
	go run ./test/checker -pgcarpool bin/pgcarpool $(addprefix -pgbin ,$(firstword $(subst :, ,$(PGCARPOOL_PG_BIN)))) $(CHECKER_FLAGS)

lint:
	go vet -tags drivers,packaging,patroni ./...
	$(GOLANGCI_LINT) run

$(NFPM):
	GOBIN=$(@D) go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

dist: $(PLATFORMS:%=dist-%)
	cd $(DIST) && sha256sum pgcarpool[-_]* > SHA256SUMS

dist-%: NAME = pgcarpool-$(VERSION)-$*
dist-%: ARCH = $(word 2,$(subst -, ,$*))
dist-%: $(NFPM)
	rm -rf $(DIST)/$(NAME)
	GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(ARCH) $(GO_BUILD) -o $(DIST)/$(NAME)/ ./cmd/...
	cp -R README.md LICENSE CHANGELOG.md changelog docs packaging $(DIST)/$(NAME)/
	$(UNLINK_SOURCE) $(DIST)/$(NAME)/*.md $(DIST)/$(NAME)/*/*.md
	tar -C $(DIST) --owner=0 --group=0 -czf $(DIST)/$(NAME).tar.gz $(NAME)
	cd $(DIST)/$(NAME) && for format in $(if $(filter linux-%,$*),deb rpm); do \
		ARCH=$(ARCH) VERSION=$(PACKAGE_VERSION) $(NFPM) package -f packaging/linux/nfpm.yaml -p $$format -t .. || exit; done
	rm -rf $(DIST)/$(NAME)

clean:
	rm -rf bin $(DIST)
