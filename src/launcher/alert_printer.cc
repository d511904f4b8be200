#include "launcher/alert_printer.h"

#include <condition_variable>
#include <csignal>
#include <map>
#include <mutex>

#include "base/log_output.h"
#include "client/run_locator.h"

namespace farpipe {
namespace {

constexpr std::chrono::seconds kPollInterval{2};

class AlertPrinter {
 public:
  // An alert is printed once two consecutive polls have it, so starts and exits cause none.
  void PrintChanges(const StatusDocument& status) {
    std::map<std::string, int> previous_counts = std::exchange(poll_counts_, {});
    for (const StatusDocument& alert : status.at("alerts")) {
      if (alert.value("kind", "").ends_with("_creep")) continue;  // RunReport prints these.
      const std::string subject = alert.at("subject");
      const std::string key = alert.value("kind", "") + (subject.empty() ? "" : " of " + subject);
      if ((poll_counts_[key] = previous_counts[key] + 1) == 2) {
        LogToStderr("farpipe: warning: {}", FormatAlert(alert));
      }
    }
    for (const auto& [key, count] : previous_counts) {
      if (count >= 2 && !poll_counts_.contains(key)) LogToStderr("resolved: {}", key);
    }
  }

 private:
  std::map<std::string, int> poll_counts_;
};

}  // namespace

std::jthread StartAlertPrinter(const std::filesystem::path& output_directory) {
  return std::jthread([locator =
                           RunLocator(output_directory, {})](const std::stop_token& stop) mutable {
    sigset_t signals;  // They belong to the main thread.
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    AlertPrinter printer;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, kPollInterval, [&] { return stop.stop_requested(); })) {
      try {
        const StatusDocument status = locator.GetStatus(kAlertsRequest);
        if (!status.at("workers").empty() || status.at("health") != "ok")
          printer.PrintChanges(status);
      } catch (const std::exception&) {
        continue;  // A fault has changed the directories; the next poll reads them again.
      }
    }
  });
}

}  // namespace farpipe
