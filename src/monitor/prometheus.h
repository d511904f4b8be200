#pragma once

#include <string>

#include "status/status_document.h"

namespace farpipe {

// The whole run in Prometheus's text format. docs/monitoring.md lists the metrics.
std::string FormatPrometheusMetrics(const StatusDocument& status);

}  // namespace farpipe
