#include "simulation/starts/start_cluster.h"

#include <algorithm>

#include "worker/startup_run.h"

namespace farpipe::simulation {
namespace {

using namespace std::chrono_literals;
using Action = RunSelector::Action;

constexpr Duration kTickInterval = 20ms;
constexpr Duration kMaxLatency = 60ms;
constexpr Duration kMaxDataDelay = 400ms;
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kHandshakeTimeout = 6s;
constexpr Duration kNodeDialInterval = 500ms;
constexpr Duration kStepDuration = 1s;

const Config& GetConfig(const std::vector<std::string>& overrides) {
  static std::map<std::vector<std::string>, Config> configs;
  if (!configs.contains(overrides)) {
    configs[overrides] = ParseConfig(
        "[model]\nvocab_size = 61\nhidden_size = 32\nintermediate_size = 40\n"
        "num_attention_heads = 2\nlayers_per_stage = [1, 1]\n[data]\ntrain = [\"train.bin\"]\n"
        "[training]\nsteps = 1000\nmicrobatches = 2\nsequence_length = 16\n"
        "[compression]\nrank = 16\nbits = 4\n",
        "/", overrides);
  }
  return configs.at(overrides);
}

Digest GetDataDigest(uint64_t data_index) { return {data_index + 1, 0}; }

// FindHistoryError parses every definition, so each process remembers its results.
auto CreateHistoryCheck(const Config& config) {
  return [&config, errors = std::map<std::pair<Digest, bool>, std::string>()](
             const RunHistory& history, std::optional<Digest> data_digest) mutable {
    const auto [entry, is_new] =
        errors.try_emplace({history.back().run_id, data_digest.has_value()});
    if (is_new) entry->second = FindHistoryError(config, history, data_digest);
    return entry->second;
  };
}

RunIdentity CreateIdentity(const RunHistory& history) {
  return {history.back().definition, Digest(), history.back().data_digest,
          history.size() > 1 ? history : RunHistory()};
}

}  // namespace

RunRecord StartCluster::CreateRun(const std::vector<std::string>& overrides, uint64_t data_index,
                                  const RunHistory& history) {
  RunDefinition definition = GetConfig(overrides).definition;
  definition.origin.fork.step = std::ssize(history);
  const std::vector<std::string> lines = ListDefinition(definition);
  return {.run_id = ComputeRunId(lines, GetDataDigest(data_index)),
          .definition = lines,
          .data_digest = GetDataDigest(data_index),
          .parent_index = GetCurrentRunIndex(history),
          .fork_step = Step(std::ssize(history))};
}

void StartCluster::StartWorker(const std::string& name, const StartArguments& arguments) {
  StartProcess(name, arguments, /*is_new_run=*/false);
}

void StartCluster::StartProcess(const std::string& name, StartArguments arguments,
                                bool is_new_run) {
  KillWorker(name);
  Machine& machine = machines_[name];
  const Config& config = GetConfig(arguments.overrides);
  RunSelectorOptions options{.name = name,
                             .join_addresses = arguments.join_addresses,
                             .random_seed = random_(),
                             .has_stored_run = !machine.history.empty(),
                             .is_new_run = is_new_run};
  RunIdentity run{ListDefinition(config.definition)};
  if (options.has_stored_run) {
    run = CreateIdentity(machine.history);
    options.argument_error = FindHistoryError(
        config, machine.history,
        arguments.stage == 0 ? std::optional(GetDataDigest(arguments.data_index)) : std::nullopt);
    if (machine.committed_step > Step(0)) options.run_age = now_ - machine.first_commit_time;
  } else {
    options.given_settings = ListGivenSettings(config);
    options.find_history_error = CreateHistoryCheck(config);
    options.requires_history = arguments.is_resume_only;
    if (arguments.is_resume_only) options.new_run_error = "--resume-only";
  }
  machine.exit_error.clear();
  machine.process.emplace(Process{std::move(arguments), ++process_count_, now_,
                                  now_ + Duration(DrawBelow(kMaxDataDelay.count())), run,
                                  RunSelector(std::move(options), now_)});
}

void StartCluster::KillWorker(const std::string& name) {
  machines_[name].process.reset();
  for (auto& [other_name, machine] : machines_) {
    if (machine.process) machine.process->sessions.erase(name);
  }
}

void StartCluster::WipeMachine(const std::string& name) {
  KillWorker(name);
  machines_[name] = {.partition_index = machines_[name].partition_index};
}

bool StartCluster::RequestFork(const std::string& name, const RunHistory& history) {
  Machine& machine = machines_.at(name);
  if (!machine.process ||
      !machine.process->selector.AcceptsFork(machine.process->run, CreateIdentity(history))) {
    return false;
  }
  machine.history = history;
  StartProcess(name, machine.process->arguments, /*is_new_run=*/false);
  return true;
}

bool StartCluster::IsRunning(const std::string& name) {
  return machines_[name].process && machines_[name].process->is_running;
}

bool StartCluster::AreConnected(const std::string& first, const std::string& second) {
  return machines_.at(first).partition_index == machines_.at(second).partition_index;
}

StartCluster::Process* StartCluster::FindSender(const Hello& hello) {
  std::optional<Process>& process = machines_.at(hello.name).process;
  return process && process->incarnation == hello.incarnation ? &*process : nullptr;
}

void StartCluster::ScheduleEvent(Duration max_delay, std::function<void()> event) {
  events_.emplace(now_ + Duration(1 + DrawBelow(max_delay.count())), std::move(event));
}

Hello StartCluster::CreateHello(const std::string& name) {
  Process& process = machines_.at(name).process.value();
  return {name,
          process.incarnation,
          (now_ - process.start_time).count(),
          process.run,
          process.has_data ? "" : "its data to be opened",
          process.selector.GetJoinState(now_)};
}

std::string StartCluster::DeliverHello(const std::string& name, const Hello& hello,
                                       bool is_dialled) {
  Machine& machine = machines_.at(name);
  Process& process = machine.process.value();
  process.conflicts.OnHello(CreateHello(name), hello, now_);
  const RunSelector::Decision decision =
      process.selector.OnHello(process.run, hello, is_dialled, now_);
  if (decision.action == Action::kAdopt) {
    machine.history = hello.run.ListRuns();
    StartProcess(name, process.arguments,
                 hello.run.history.empty() && process.selector.options().is_new_run);
  } else if (decision.action == Action::kProceed) {
    // An exception fails the test: the selector must decline every worker of another run.
    MergeRunIdentity(process.run, hello.run, hello.name);
    if (!process.run.data_digest) return "neither has met a worker of stage 0";
  }
  return decision.reason;
}

void StartCluster::FailDial(const Hello& dialler, const std::string& address,
                            ConnectFailure failure, const std::string& reason) {
  Process* process = FindSender(dialler);
  if (process == nullptr) return;
  process->dialled_addresses.erase(address);
  if (failure >= ConnectFailure::kDeclined) process->answered_addresses.insert(address);
  process->selector.OnConnectFailed(address, failure, reason, now_);
}

void StartCluster::DialAddress(const std::string& name, const std::string& address) {
  Process& process = machines_.at(name).process.value();
  if (process.sessions.contains(address) || !process.dialled_addresses.insert(address).second)
    return;
  ScheduleEvent(kMaxLatency,
                [this, hello = CreateHello(name), address] { AcceptDial(hello, address); });
}

void StartCluster::QueueHandshakes(const std::string& address, int count,
                                   std::function<void()> event) {
  Machine& machine = machines_[address];
  if (machine.process) machine.connection_count += count;
  if (!machine.process || handshake_duration_ * count == Duration()) return event();
  machine.handshake_end_time =
      std::max(machine.handshake_end_time, now_) + handshake_duration_ * count;
  events_.emplace(machine.handshake_end_time, std::move(event));
}

void StartCluster::AcceptDial(const Hello& hello, const std::string& address) {
  QueueHandshakes(address, hello.join_state.IsLikelyDeclined() ? 1 : 2,
                  [this, hello, address, deadline = now_ + kHandshakeTimeout] {
                    AnswerDial(hello, address, deadline, now_ + kMaxHelloDelay);
                  });
}

// As in Transport, each end sends its hello before it judges the other's.
void StartCluster::AnswerDial(const Hello& hello, const std::string& address, Time deadline,
                              Time answer_time) {
  std::optional<Process>& server = machines_[address].process;
  Process* client = FindSender(hello);
  if (client == nullptr) return;
  if (address == hello.name) return FailDial(hello, address, ConnectFailure::kSelf, "");
  if (!AreConnected(hello.name, address) || !machines_.at(address).accepts_connections) {
    events_.emplace(now_ + kConnectTimeout, [this, hello, address] {
      FailDial(hello, address, ConnectFailure::kUnreachable, "timeout");
    });
    return;
  }
  if (!server) return FailDial(hello, address, ConnectFailure::kUnreachable, "refused");
  if (client->arguments.has_other_protocol_version !=
      server->arguments.has_other_protocol_version) {
    client->selector.OnOtherProtocolVersion();
    server->selector.OnOtherProtocolVersion();
    return FailDial(hello, address, ConnectFailure::kMismatch, "the protocol version differs");
  }
  if (now_ > deadline) return FailDial(hello, address, ConnectFailure::kUnreachable, "timeout");
  if (now_ < answer_time && server->selector.MayDelayHello(server->run, hello)) {
    events_.emplace(now_ + kTickInterval,
                    [=, this] { AnswerDial(hello, address, deadline, answer_time); });
    return;
  }
  ++machines_.at(address).handshake_count;
  const Hello answer = CreateHello(address);
  const bool is_accepted = DeliverHello(address, hello, /*is_dialled=*/false).empty();
  ScheduleEvent(kMaxLatency, [this, hello, answer, is_accepted] {
    if (FindSender(hello) == nullptr) return;
    const std::string reason = DeliverHello(hello.name, answer, /*is_dialled=*/true);
    if (!reason.empty()) return FailDial(hello, answer.name, ConnectFailure::kDeclined, reason);
    QueueHandshakes(answer.name, hello.join_state.IsLikelyDeclined() ? 1 : 0,
                    [=, this] { OpenSession(hello, answer, is_accepted); });
  });
}

void StartCluster::OpenSession(const Hello& hello, const Hello& answer, bool is_accepted) {
  if (FindSender(hello) == nullptr) return;
  if (!is_accepted || FindSender(answer) == nullptr) {
    return FailDial(hello, answer.name, ConnectFailure::kUnreachable, "closed");
  }
  FindSender(hello)->dialled_addresses.erase(answer.name);
  FindSender(hello)->sessions.insert(answer.name);
  FindSender(answer)->sessions.insert(hello.name);
  SelectAction(hello.name);
  SelectAction(answer.name);
}

void StartCluster::SelectAction(const std::string& name) {
  Machine& machine = machines_.at(name);
  Process& process = machine.process.value();
  if (process.is_running) return;
  const RunSelector::Decision decision =
      process.selector.SelectAction(process.run, !process.sessions.empty(), now_);
  if (decision.action == Action::kProceed) {
    process.is_running = true;
    machine.history = process.run.ListRuns();
  } else if (decision.action == Action::kRefuse) {
    const bool is_about_arguments = decision.reason.find("protocol version") == std::string::npos;
    if (is_about_arguments &&
        (!machine.history.empty() || process.selector.GetJoinState(now_).has_found_run) &&
        process.answered_addresses.size() < process.arguments.join_addresses.size()) {
      early_refusals_.insert(name);
    }
    KillWorker(name);
    machine.exit_error = decision.reason;
  }
}

void StartCluster::AdvanceWorker(const std::string& name) {
  Machine& machine = machines_.at(name);
  Process& process = machine.process.value();
  if (now_ < process.data_time) return;
  if (!std::exchange(process.has_data, true)) {
    if (process.arguments.stage == 0 && !process.run.data_digest &&
        !process.arguments.is_resume_only) {
      process.run.data_digest = GetDataDigest(process.arguments.data_index);
    }
    process.selector.BeginSearch(name, now_);
  }
  std::erase_if(process.sessions,
                [&](const std::string& peer) { return !AreConnected(name, peer); });
  if (!process.is_running) {
    for (const std::string& address : process.selector.SelectAddresses(now_))
      DialAddress(name, address);
    return SelectAction(name);
  }
  // The node of a referred worker reaches its join addresses through its first session.
  if (now_ % kNodeDialInterval == Duration() &&
      (!process.selector.IsReferred() || process.sessions.empty())) {
    for (const std::string& address : process.arguments.join_addresses) DialAddress(name, address);
  }
  if (commits_steps_ && now_ % kStepDuration == Duration() && !process.sessions.empty()) {
    if (machine.committed_step == Step(0)) machine.first_commit_time = now_;
    process.selector.OnCommittedStep(++machine.committed_step);
  }
}

void StartCluster::RunFor(Duration duration, const std::function<void()>& check) {
  for (const Time end_time = now_ + duration; now_ < end_time;) {
    now_ += kTickInterval;
    while (!events_.empty() && events_.begin()->first <= now_) {
      events_.extract(events_.begin()).mapped()();
    }
    for (const auto& [name, machine] : machines_) {
      if (machine.process) AdvanceWorker(name);
    }
    check();
  }
}

}  // namespace farpipe::simulation
