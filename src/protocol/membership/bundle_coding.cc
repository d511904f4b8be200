#include "protocol/membership/bundle_coding.h"

#include "base/serialize.h"
#include "protocol/membership/delta_coding.h"

namespace farpipe {
namespace {

constexpr size_t kMaxHistoryBytes = 4 << 10;
// Each flood is compressed once per neighbour, and each bundle indexes the history anew.
constexpr int kZstdLevel = 1;
constexpr size_t kMaxEncodingBytes = kMaxFrameHeaderBytes / 2;

}  // namespace

void BundleCodec::ExtendHistory(ByteSpan encoding) {
  position_ += encoding.size();
  const ByteSpan added = encoding.last(std::min(encoding.size(), kMaxHistoryBytes));
  const size_t kept_size = std::min(history_.size(), kMaxHistoryBytes - added.size());
  history_.erase(history_.begin(), history_.end() - static_cast<ptrdiff_t>(kept_size));
  history_.reserve(kMaxHistoryBytes);
  history_.insert(history_.end(), added.begin(), added.end());
}

std::vector<Bundle> BundleCodec::Encode(const std::vector<Packet>& packets) {
  const Bytes encoding = Serialize(packets);
  if (encoding.size() > kMaxEncodingBytes && packets.size() > 1) {
    const auto middle = packets.begin() + std::ssize(packets) / 2;
    std::vector<Bundle> bundles = Encode({packets.begin(), middle});
    for (Bundle& bundle : Encode({middle, packets.end()})) bundles.push_back(std::move(bundle));
    return bundles;
  }
  Bundle bundle{position_, Compress(encoding, history_, kZstdLevel)};
  ExtendHistory(encoding);
  return {std::move(bundle)};
}

std::vector<Packet> BundleCodec::Decode(const Bundle& bundle) {
  if (bundle.position != position_) {
    throw Error("malformed message: a bundle has position {}, expected {}", bundle.position,
                position_);
  }
  const Bytes encoding = Decompress(bundle.bytes, history_, kMaxExpandedBytes);
  ExtendHistory(encoding);
  return Deserialize<std::vector<Packet>>(encoding, "bundle");
}

}  // namespace farpipe
