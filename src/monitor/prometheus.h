#pragma once

#include <string>

#include "monitor/status_report.h"

namespace farpipe {

// The whole run in Prometheus's text format. docs/monitoring.md lists the metrics.
std::string FormatPrometheusMetrics(const StatusReport& report);

}  // namespace farpipe
