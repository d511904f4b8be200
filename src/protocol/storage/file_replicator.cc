#include "protocol/storage/file_replicator.h"

#include "protocol/storage/shared_files.h"
#include "store/store.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

constexpr Duration kListInterval = seconds(5);
// Control messages wait behind a part, so its size follows the link's rate.
constexpr Duration kMaxPartDuration = milliseconds(500);
constexpr uint64_t kMinPartBytes = uint64_t{32} << 10;
constexpr uint64_t kMaxPartBytes = kMaxFrameHeaderBytes / 2;

std::map<SharedFileKey, WorkerList> ListHolders(const WorkerList& members) {
  std::map<SharedFileKey, WorkerList> holders;
  for (const WorkerInfo* member : members) {
    for (const SharedFileKey& key : member->shared_files) holders[key].push_back(member);
  }
  return holders;
}

// Returns the first member that adds a site to `holders`, or else a machine, or null.
const WorkerInfo* FindMirrorTarget(const SharedFileKey& key, const WorkerList& holders,
                                   const WorkerList& members) {
  if (IsMirrored(holders, members)) return nullptr;
  WorkerList candidates = ListWorkingDisks(members);
  std::erase_if(candidates, [&](const auto* member) { return ContainsValue(holders, member); });
  std::stable_partition(candidates.begin(), candidates.end(), [&](const auto* member) {
    return member->stage.value() == key.stage_index;
  });
  for (const auto is_sufficient : {IsMirrored, IsOnEnoughMachines}) {
    if (is_sufficient(holders, members)) continue;
    for (const WorkerInfo* candidate : candidates) {
      WorkerList extended = ListWorkingDisks(holders);
      extended.push_back(candidate);
      if (extended.size() == 1 || is_sufficient(extended, members)) return candidate;
    }
  }
  return nullptr;
}

}  // namespace

std::set<int64_t> ListUnmirroredAbandonedPins(const WorkerList& members) {
  std::set<int64_t> steps;
  for (const auto& [key, holders] : ListHolders(members)) {
    if (key.kind == SharedFileKind::kPinnedState && !IsMirrored(holders, members)) {
      steps.insert(key.step);
    }
  }
  return steps;
}

std::set<int64_t> ListLostAbandonedPins(const Context& context, const WorkerList& members) {
  std::set<int64_t> steps;
  const auto holders = ListHolders(members);
  const RunHistory& history = context.options.history;
  // Several abandoned lines may have a step of the same number.
  const auto find_computing_run = [&](int run_index, int64_t step) {
    return run_index < std::ssize(history) ? FindComputingRun(history, run_index, Step(step))
                                           : run_index;
  };
  for (const Pin& pin : ListActivePins(context.pins.entries())) {
    if (IsInLine(context.options.history, pin.run_index, Step(pin.step))) continue;
    std::set<int> stages;
    for (const auto& [key, workers] : holders) {
      if (key.kind == SharedFileKind::kPinnedState && key.step == pin.step &&
          find_computing_run(key.run_index, key.step) ==
              find_computing_run(pin.run_index, pin.step)) {
        stages.insert(key.stage_index);
      }
    }
    if (std::ssize(stages) < context.GetStageCount()) steps.insert(pin.step);
  }
  return steps;
}

void FileReplicator::OnRequest(const WorkerName& peer, const SharedFileRequest& request) {
  if (!files_ || !disk_.IsOpen() || request.max_size_bytes > kMaxPartBytes) return;
  const auto refuse = [this, peer, key = request.key] {
    overlay_.Send(peer, SharedFilePart{{key}});
  };
  if (disk_.IsHung()) return refuse();
  disk_.Submit(
      [this, peer, request](Store& /*store*/) -> Completion {
        return [this, peer, part = SharedFilePart{request, files_->ReadPart(request)}] {
          overlay_.Send(peer, part);
        };
      },
      [this, refuse](const std::string& error) {
        context_.RecordWarning(error);
        refuse();
      });
}

// The next attempt follows the next RefreshKeys, or change of the membership.
void FileReplicator::AbortTransfer() {
  transfer_.reset();
  ++failure_count_;
}

void FileReplicator::OnPart(const WorkerName& peer, const SharedFilePart& part) {
  if (!transfer_ || is_busy_ || peer != transfer_->source) return;
  if (part.request == SharedFileRequest{transfer_->request.key}) return AbortTransfer();
  if (part.request != transfer_->request) return;
  is_busy_ = true;
  const bool is_last = part.content.size() < part.request.max_size_bytes;
  const bool is_fast = context_.now < transfer_->request_time + kMaxPartDuration;
  SharedFileRequest& next = transfer_->request;
  next.offset += part.content.size();
  next.max_size_bytes = std::clamp(is_fast ? 2 * next.max_size_bytes : next.max_size_bytes / 2,
                                   kMinPartBytes, kMaxPartBytes);
  transfer_->request_time = Time::min();
  if (is_last) transfer_.reset();
  disk_.Submit(
      [this, part, is_last](Store& /*store*/) -> Completion {
        try {
          files_->WritePart(part);
        } catch (const DamageError& error) {
          return [this, error] {
            is_busy_ = false;
            AbortTransfer();
            context_.RecordWarning(error.what());
          };
        }
        return [this, is_last] {
          is_busy_ = false;
          if (is_last) next_refresh_time_ = Time::min();
        };
      },
      [this](const std::string& error) {
        is_busy_ = false;
        AbortTransfer();
        disk_.ReportWriteError(error);
      });
}

void FileReplicator::RefreshKeys() {
  is_busy_ = true;
  next_refresh_time_ = context_.now + kListInterval;
  const auto set_keys = [this](const std::set<SharedFileKey>& keys) {
    is_busy_ = false;
    membership_version_ = 0;
    keys_ = keys;
    overlay_.SetSharedFiles(keys);
  };
  disk_.Submit(
      [this, set_keys](Store& store) -> Completion {
        // Context::pins is still empty after a start.
        const PinSet pins = store.GetRetentionFiles().ReadPins();
        return std::bind_front(set_keys, files_->ListKeys(pins));
      },
      [this, set_keys](const std::string& error) {
        set_keys({});
        disk_.ReportWriteError(error);
      });
}

std::optional<FileReplicator::Transfer> FileReplicator::SelectTransfer() {
  const WorkerList& members = overlay_.membership().ListReachable();
  const WorkerInfo* self = overlay_.membership().FindReachable(context_.GetName());
  const auto is_local = [&](const WorkerInfo* worker) {
    return worker->site == context_.options.site && worker->ready && worker->disk_error.empty();
  };
  for (auto& [key, holders] : ListHolders(members)) {
    if (keys_->contains(key) || key.kind == SharedFileKind::kPinnedLog) continue;
    std::erase(holders, self);
    if (holders.empty()) continue;
    const size_t local_count =
        std::stable_partition(holders.begin(), holders.end(), is_local) - holders.begin();
    SharedFileKey needed = key;
    if (key.kind == SharedFileKind::kTokenizer) {
      // It crosses a link once for each site.
      const auto first_local = std::ranges::find_if(members, is_local);
      if (local_count == 0 && (first_local == members.end() || *first_local != self)) continue;
    } else {
      if (FindMirrorTarget(key, holders, members) != self) continue;
      const SharedFileKey log{SharedFileKind::kPinnedLog, key.run_index, key.step};
      if (!keys_->contains(log)) needed = log;
    }
    const size_t index = context_.options.incarnation % std::max<size_t>(local_count, 1);
    return Transfer{holders[(index + failure_count_) % holders.size()]->name,
                    {needed, 0, kMinPartBytes}};
  }
  return std::nullopt;
}

void FileReplicator::ReplicateFiles() {
  if (!files_ || !disk_.IsOpen() || is_busy_) return;
  const Membership& membership = overlay_.membership();
  if (transfer_ && membership.FindReachable(transfer_->source) == nullptr) transfer_.reset();
  if (!transfer_) {
    if (context_.now >= next_refresh_time_) return RefreshKeys();
    if (!disk_.IsRetryDue() ||
        std::exchange(membership_version_, membership.GetVersion()) == membership.GetVersion()) {
      return;
    }
    transfer_ = SelectTransfer();
  }
  if (transfer_ && context_.now >= transfer_->request_time + kMessageLifetime) {
    transfer_->request_time = context_.now;
    overlay_.Send(transfer_->source, transfer_->request);
  }
}

}  // namespace farpipe
