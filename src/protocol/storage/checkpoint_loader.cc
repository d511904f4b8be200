#include "protocol/storage/checkpoint_loader.h"

namespace farpipe {

SharedBytes CheckpointLoader::Load(Digest digest) {
  Pass* pass = FindOrNull(passes_, digest);
  if (pass == nullptr || !pass->keeps_state) pass = BeginPass(digest, true);
  if (pass == nullptr) return {};
  pass->is_requested = true;
  if (!pass->IsComplete() || !pass->read->reader->IsVerified()) return {};
  return {pass->buffer, pass->buffer->span()};
}

bool CheckpointLoader::IsResumeState(const StateInfo& info) const {
  return context_.hosted_stages.contains(info.stage) && info.step == ledger_.GetAgreedStep();
}

CheckpointLoader::Pass* CheckpointLoader::BeginPass(Digest digest, bool keeps_state) {
  const std::shared_ptr<StateRead> read = checkpoint_manager_.BeginRead(digest);
  if (!read) return nullptr;
  // Verification takes small blocks, so that it shares the disk evenly with transfers.
  const uint64_t buffer_bytes = std::min(
      read->GetStateSize(), keeps_state ? UINT64_MAX : context_.options.GetTransferBlockBytes());
  return &(passes_[digest] = {read, keeps_state, std::make_shared<Buffer<uint8_t>>(buffer_bytes)});
}

CheckpointLoader::Pass* CheckpointLoader::SelectPass() {
  Pass* selected = nullptr;
  for (auto& [digest, pass] : passes_) {
    if (!pass.IsComplete() && (selected == nullptr || pass.is_requested)) selected = &pass;
  }
  if (selected != nullptr) return selected;
  // The replica's state, then the others from the newest.
  for (const StateInfo* info : checkpoint_manager_.ListUnverified(ledger_.GetAgreedStep())) {
    if (IsResumeState(*info)) return BeginPass(info->digest, true);
  }
  const StateInfo* newest = checkpoint_manager_.FindNewestUnverified();
  return newest != nullptr ? BeginPass(newest->digest, false) : nullptr;
}

void CheckpointLoader::ReadNextBlock(Pass& pass) {
  const uint64_t size_bytes = std::min({pass.read->GetStateSize() - pass.offset,
                                        pass.buffer->size(), context_.options.disk_block_bytes});
  checkpoint_manager_.ReadBlock(
      pass.read, pass.offset, pass.buffer,
      pass.buffer->span().subspan(pass.keeps_state ? pass.offset : 0, size_bytes), [] {});
  pass.offset += size_bytes;
}

void CheckpointLoader::StartLoads() {
  std::erase_if(passes_, [&](const auto& entry) {
    const Pass& pass = entry.second;
    if (pass.read->has_failed) return true;
    if (!pass.keeps_state) return pass.IsComplete();
    return !pass.is_requested && !IsResumeState(pass.read->GetInfo());
  });
  const bool is_busy = std::any_of(passes_.begin(), passes_.end(),
                                   [](const auto& entry) { return entry.second.read->is_busy; });
  if (Pass* pass = is_busy ? nullptr : SelectPass()) ReadNextBlock(*pass);
  for (auto& [digest, pass] : passes_) pass.is_requested = false;
}

}  // namespace farpipe
