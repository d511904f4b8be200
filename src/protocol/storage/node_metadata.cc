#include "protocol/storage/node_metadata.h"

#include "base/serialize.h"
#include "store/store.h"

namespace farpipe {
namespace {

constexpr size_t kMaxAddressCount = 32;
constexpr Duration kAddressInterval = milliseconds(500);

}  // namespace

void NodeMetadata::OnStoreOpened(ByteSpan bytes) {
  if (bytes.empty()) return;
  saved_ = Deserialize<Contents>(bytes, "worker metadata");
  invalidations_.MergeSuspicions(saved_.suspicions);
  std::set<Invalidation> stored;
  for (const auto& [excluded, step] : saved_.invalidations) {
    Invalidation invalidation{excluded, step};
    while (!stored.insert(invalidation).second) ++invalidation.index;
  }
  invalidations_.Merge(stored);
  overlay_.dialer().AddSeedAddresses(saved_.addresses);
}

void NodeMetadata::SaveChanges() {
  if (!disk_.IsOpen() || is_saving_ || !disk_.IsRetryDue()) return;
  Contents contents{.suspicions = invalidations_.suspicions()};
  for (const Invalidation& invalidation : invalidations_.List()) {
    contents.invalidations.push_back({invalidation.excluded, invalidation.step});
  }
  const bool are_findings_saved =
      contents.invalidations == saved_.invalidations && contents.suspicions == saved_.suspicions;
  if (context_.now < next_address_time_ && are_findings_saved) return;
  next_address_time_ = context_.now + kAddressInterval;
  for (const WorkerName& peer : overlay_.ListFloodPeers()) {
    if (const WorkerInfo* record = overlay_.membership().FindRecord(peer)) {
      contents.addresses.push_back(record->address);
    }
  }
  const auto is_saved = [&](const auto& address) {
    return ContainsValue(saved_.addresses, address);
  };
  if (are_findings_saved &&
      std::all_of(contents.addresses.begin(), contents.addresses.end(), is_saved)) {
    return;
  }
  for (const std::string& address : saved_.addresses) {
    if (contents.addresses.size() < kMaxAddressCount &&
        !ContainsValue(contents.addresses, address)) {
      contents.addresses.push_back(address);
    }
  }
  is_saving_ = true;
  disk_.Submit(
      [this, contents](Store& store) -> Completion {
        store.SaveMetadata(Serialize(contents));
        return [this, contents] {
          is_saving_ = false;
          saved_ = contents;
        };
      },
      [this](const std::string& error) {
        is_saving_ = false;
        disk_.ReportWriteError(error);
      });
}

}  // namespace farpipe
