# C406: five tests that had each failed once

**Examined by** an independent model, on 074dfce0. It could not reproduce them there. The two end-to-end tests had failed on the later work, which fixed their causes; see [the list of flaky tests](finding-flaky-tests.md). The three simulator tests have no known cause, and have not failed again.
