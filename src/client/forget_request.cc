#include "client/forget_request.h"

#include <algorithm>
#include <mutex>

#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

constexpr size_t kMaxConcurrentQueries = 32;

void CheckIsAbsent(const std::vector<RunLocator::Contact>& contacts, const WorkerName& name) {
  bool is_known = false;
  for (const RunLocator::Contact& contact : contacts) {
    const RunStatus& run = contact.status.run;
    if (run.reporter == name || run.conditions.contains(name)) {
      throw Error("cannot forget worker {}: it is reachable; send it SIGTERM to retire it", name);
    }
    is_known |= std::ranges::count(run.workers, name, &WorkerStatus::name) > 0 ||
                std::ranges::count(run.departed_workers, name, &WorkerStatus::name) > 0;
  }
  if (!is_known) throw Error("cannot forget worker {}: the run has no worker of that name", name);
}

}  // namespace

std::vector<std::string> ForgetWorkers(RunLocator& locator, const std::set<WorkerName>& names) {
  const std::vector<RunLocator::Contact> contacts = locator.FindContacts();
  for (const WorkerName& name : names) CheckIsAbsent(contacts, name);
  RunLocator::Routes found = locator.FindRoutes(contacts, /*includes_unreachable=*/false);
  std::mutex mutex;
  ThreadPool pool(static_cast<int>(std::min(found.routes.size(), kMaxConcurrentQueries)));
  pool.ParallelFor(found.routes.size(), [&](size_t index) {
    const WorkerRoute& route =
        std::next(found.routes.begin(), static_cast<ptrdiff_t>(index))->second;
    try {
      locator.client().ForgetWorkers(route, names);
    } catch (const Error& error) {
      const std::lock_guard lock(mutex);
      found.errors.emplace(route.name, error.what());
    }
  });
  std::vector<std::string> errors;
  for (const auto& [name, error] : found.errors) {
    if (!names.contains(name)) errors.push_back(fmt::format("worker {}: {}", name, error));
  }
  return errors;
}

}  // namespace farpipe
