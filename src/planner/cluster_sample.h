#pragma once

#include "config/config.h"

namespace farpipe {

// Returns `config` if it has at most `max_worker_count` workers and `max_pass_count` forward passes
// per step. Otherwise returns a smaller job like it: the same fraction of the workers of each site
// and home stage, at least one, with the same distribution of speeds, and fewer microbatches.
Config SampleCluster(Config config, int max_worker_count, int max_pass_count);

}  // namespace farpipe
