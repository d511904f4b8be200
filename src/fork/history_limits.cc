#include "fork/history_limits.h"

#include "base/error.h"
#include "base/serialize.h"

namespace farpipe {

void CheckHistoryLimits(const RunHistory& history) {
  constexpr std::string_view kAdvice =
      "so the run is unchanged. To change it, export it, and start a new run with that export as "
      "data.initial_weights";
  if (history.size() > kMaxForkCount + 1) {
    throw Error("a run may have at most {} forks, and this would be fork {}, {}", kMaxForkCount,
                history.size() - 1, kAdvice);
  }
  if (const size_t size_bytes = Serialize(history).size(); size_bytes > kMaxHistoryBytes) {
    throw Error(
        "the records of a run's forks may take at most {} bytes, and would take {} with this one, "
        "{}. Each record repeats the run's data settings, so name token files with patterns",
        kMaxHistoryBytes, size_bytes, kAdvice);
  }
}

}  // namespace farpipe
