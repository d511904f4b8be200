#include "protocol/replica/codec_cache.h"

namespace farpipe {

void CodecCache::AddRequests(Step step, const WorkerName& source, ObjectSources& requests) const {
  if (!context_.IsFirstStage() && !versions_.contains(step)) {
    AddRequest(requests, GetKey(step), source);
  }
}

void CodecCache::Discard(Step step) {
  if (versions_.erase(step) > 0) context_.receiver.MarkRefused(GetKey(step));
}

std::optional<CodecPtr> CodecCache::Find(Step step) const {
  if (context_.IsFirstStage()) return CodecPtr();
  const Version* version = FindOrNull(versions_, step);
  if (version == nullptr || version->codec == nullptr) return std::nullopt;
  return version->codec;
}

SharedBytes CodecCache::FindBytes(Step step) const {
  const Version* version = FindOrNull(versions_, step);
  return version != nullptr ? version->bytes : SharedBytes();
}

std::optional<ComputeJob> CodecCache::CreateJob() {
  for (const auto& entry : versions_) {
    if (entry.second.codec != nullptr) continue;
    const Step step = entry.first;
    return ComputeJob{.label = {"load", step},
                      .run = [this, engine = context_.engine, step,
                              bytes = entry.second.bytes](ThreadPool& pool) -> Completion {
                        return [this, step, bytes, codec = engine->DecodeCodec(step, bytes, pool)] {
                          versions_[step] = {bytes, codec};
                        };
                      },
                      .on_failure = [this, step](bool) { Discard(step); },
                      .priority = {step, JobRank::kLoad}};
  }
  return std::nullopt;
}

}  // namespace farpipe
