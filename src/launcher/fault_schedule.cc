#include "launcher/fault_schedule.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "config/settings_table.h"

namespace farpipe {
namespace {

constexpr double kMaxSeconds = 1e8;

struct ActionSyntax {
  std::string_view name;
  bool can_be_undone;
};

// In the order of FaultAction.
constexpr std::array<ActionSyntax, 19> kActions = {{
    {"kill", true},          {"drain", true},        {"restart", false},     {"pause", true},
    {"resume", false},       {"set_speed", true},    {"add", false},         {"remove", false},
    {"wipe_disk", true},     {"backup_disk", false}, {"restore_disk", true}, {"corrupt_disk", true},
    {"truncate_disk", true}, {"fill_disk", true},    {"slow_disk", true},    {"hang_disk", true},
    {"wrong_codec", false},  {"partition", true},    {"heal", false},
}};

std::vector<const toml::table*> GetTables(const toml::table& document, std::string_view key) {
  const toml::node* node = document.get(key);
  return node != nullptr ? ListTables(*node, key) : std::vector<const toml::table*>();
}

void RequireKey(const toml::table& table, const std::string& path, std::string_view key) {
  if (!table.contains(key)) throw Error("{}.{} is required", path, key);
}

FaultAction ParseAction(const toml::table& table, const std::string& path) {
  RequireKey(table, path, "action");
  std::string name;
  Setting setting{.name = "action", .field = &name};
  for (const ActionSyntax& action : kActions) setting.choices.push_back(action.name);
  AssignSetting({setting}, path + ".", "action", *table.get("action"));
  return static_cast<FaultAction>(std::find(setting.choices.begin(), setting.choices.end(), name) -
                                  setting.choices.begin());
}

// A name is a worker's, a site's, or "*" for all workers.
std::set<int> ResolveNames(const std::vector<std::string>& names, const std::string& path,
                           const std::vector<WorkerConfig>& workers) {
  if (names.empty()) throw Error("{} must name at least one worker or site", path);
  std::set<int> indices;
  for (const std::string& name : names) {
    int match_count = 0;
    bool is_worker_name = false;
    for (int index = 0; index < std::ssize(workers); ++index) {
      if (name != "*" && name != workers[index].name && name != workers[index].site) continue;
      indices.insert(index);
      ++match_count;
      is_worker_name |= name == workers[index].name;
    }
    if (match_count == 0) throw Error("{}: \"{}\" is neither a worker nor a site", path, name);
    if (is_worker_name && match_count > 1) {
      throw Error("{}: \"{}\" is both a worker and a site", path, name);
    }
  }
  return indices;
}

Partition BuildPartition(const std::set<int>& targets, const std::set<int>& peers,
                         std::string_view mode, const std::string& path) {
  Partition partition{.sources = targets};
  std::set_difference(peers.begin(), peers.end(), targets.begin(), targets.end(),
                      std::inserter(partition.destinations, partition.destinations.end()));
  if (partition.destinations.empty()) {
    throw Error("{} separates nothing, because every peer is also a target", path);
  }
  if (mode == "one_way") partition.mode = Partition::Mode::kOneWay;
  if (mode == "firewall") partition.mode = Partition::Mode::kFirewall;
  return partition;
}

Fault ParseFault(const toml::table& table, const std::string& path,
                 const std::vector<WorkerConfig>& workers) {
  Fault fault{.action = ParseAction(table, path)};
  std::string action;
  std::string mode;
  FaultTrigger end;
  std::vector<std::string> targets;
  std::vector<std::string> peers = {"*"};

  // Only the keys that apply to the action are known.
  std::vector<Setting> settings = {{"action", &action},
                                   {"after_step", &fault.start.step},
                                   {"after_seconds", &fault.start.seconds, 0, kMaxSeconds}};
  if (fault.action != FaultAction::kHeal) settings.push_back({"targets", &targets});
  if (kActions[static_cast<size_t>(fault.action)].can_be_undone) {
    settings.push_back({"until_step", &end.step});
    settings.push_back({"duration_seconds", &end.seconds, 0, kMaxSeconds});
  }
  if (fault.action == FaultAction::kSetSpeed) {
    RequireKey(table, path, "speed");
    settings.push_back({"speed", &fault.speed, 0.01, 1});
  }
  if (fault.action == FaultAction::kSlowDisk) {
    RequireKey(table, path, "delay_seconds");
    settings.push_back({"delay_seconds", &fault.delay_seconds, 0, kMaxSeconds});
  }
  if (fault.action == FaultAction::kHangDisk) fault.delay_seconds = kMaxSeconds;
  if (fault.action == FaultAction::kPartition) {
    settings.push_back({"peers", &peers});
    settings.push_back(
        {.name = "mode", .field = &mode, .choices = {"two_way", "one_way", "firewall"}});
  }
  AssignSettings(settings, path, table);

  if (table.contains("until_step") && end.step <= fault.start.step) {
    throw Error("{0}.until_step ({1}) must be greater than {0}.after_step ({2})", path, end.step,
                fault.start.step);
  }
  if (table.contains("until_step") || table.contains("duration_seconds")) fault.end = end;
  if (fault.action != FaultAction::kHeal) {
    fault.targets = ResolveNames(targets, path + ".targets", workers);
  }
  if (fault.action == FaultAction::kPartition) {
    fault.partition =
        BuildPartition(fault.targets, ResolveNames(peers, path + ".peers", workers), mode, path);
  }
  return fault;
}

void ValidateRestores(const FaultSchedule& schedule) {
  std::set<int> workers_with_backup;
  for (size_t index = 0; index < schedule.faults.size(); ++index) {
    const Fault& fault = schedule.faults[index];
    for (const int target : fault.targets) {
      if (fault.action == FaultAction::kBackupDisk) workers_with_backup.insert(target);
      if (fault.action == FaultAction::kRestoreDisk && !workers_with_backup.contains(target)) {
        throw Error("faults[{}]: restore_disk needs an earlier backup_disk of {}", index,
                    schedule.workers[target].name);
      }
    }
  }
}

}  // namespace

std::string_view GetActionName(FaultAction action) {
  return kActions[static_cast<size_t>(action)].name;
}

bool KillsTargets(FaultAction action) {
  return action != FaultAction::kPause && action != FaultAction::kResume &&
         action != FaultAction::kSetSpeed && action != FaultAction::kAdd &&
         action != FaultAction::kBackupDisk && action != FaultAction::kFillDisk &&
         action != FaultAction::kSlowDisk && action != FaultAction::kHangDisk &&
         action != FaultAction::kWrongCodec && action != FaultAction::kDrain;
}

FaultSchedule ParseFaultSchedule(std::string_view text, const Config& config) {
  const toml::table document = ParseToml(text);
  for (const auto& [key, value] : document) {
    if (key != "faults" && key != "spare_workers") {
      throw Error("unknown key {}; expected faults or spare_workers", key.str());
    }
  }

  Config extended_config = config;
  std::vector<WorkerConfig>& workers = extended_config.cluster.workers;
  for (const toml::table* table : GetTables(document, "spare_workers")) {
    const std::string path =
        fmt::format("spare_workers[{}]", workers.size() - config.cluster.workers.size());
    AssignSettings(ListSettings(workers.emplace_back()), path, *table);
  }
  ValidateCluster(extended_config);

  FaultSchedule schedule{.workers = workers};
  for (const toml::table* table : GetTables(document, "faults")) {
    const std::string path = fmt::format("faults[{}]", schedule.faults.size());
    schedule.faults.push_back(ParseFault(*table, path, workers));
  }
  ValidateRestores(schedule);
  return schedule;
}

}  // namespace farpipe
