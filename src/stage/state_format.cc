#include "stage/state_format.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/serialize.h"

namespace farpipe {
namespace {

constexpr std::array<char, 8> kMagic = {'F', 'A', 'R', 'S', 'T', 'A', 'T', 'E'};
constexpr uint32_t kFormatVersion = 1;

// The start of the header. The MessagePack encoding of the StateInfo follows, then zeros.
struct Prefix {
  Digest checksum;  // Of every byte after this field.
  std::array<char, 8> magic = kMagic;
  uint32_t format_version = kFormatVersion;
  uint32_t info_size_bytes = 0;
  uint64_t total_size_bytes = 0;
};

}  // namespace

Digest WriteStateHeader(const StateInfo& info, std::span<uint8_t> state_bytes) {
  StateInfo stored_info = info;
  stored_info.digest = {};
  const Bytes encoded_info = Serialize(stored_info);
  FARPIPE_CHECK(sizeof(Prefix) + encoded_info.size() <= kStateHeaderBytes);
  Prefix prefix{.info_size_bytes = static_cast<uint32_t>(encoded_info.size()),
                .total_size_bytes = state_bytes.size()};
  std::fill_n(state_bytes.begin(), kStateHeaderBytes, 0);
  std::memcpy(state_bytes.data(), &prefix, sizeof(prefix));
  std::copy(encoded_info.begin(), encoded_info.end(), state_bytes.begin() + sizeof(prefix));
  prefix.checksum = ComputeDigest(state_bytes.subspan(sizeof(Digest)));
  std::memcpy(state_bytes.data(), &prefix, sizeof(prefix));
  return ComputeDigest(state_bytes);
}

StateInfo ParseStateHeader(ByteSpan state_bytes, uint64_t state_size_bytes) {
  if (state_bytes.size() < kStateHeaderBytes) {
    throw Error("the state is truncated: {} bytes are less than its header", state_bytes.size());
  }
  Prefix prefix;
  std::memcpy(&prefix, state_bytes.data(), sizeof(prefix));
  if (prefix.magic != kMagic) throw Error("the state is damaged: its magic number is wrong");
  if (prefix.format_version != kFormatVersion) {
    throw Error("the state has format version {}, but this program reads version {}",
                prefix.format_version, kFormatVersion);
  }
  if (prefix.total_size_bytes != state_size_bytes) {
    throw Error("the state is truncated or damaged: expected {} bytes, found {}",
                prefix.total_size_bytes, state_size_bytes);
  }
  if (prefix.info_size_bytes > kStateHeaderBytes - sizeof(prefix)) {
    throw Error("the state is damaged: its description has {} bytes", prefix.info_size_bytes);
  }
  return Deserialize<StateInfo>(state_bytes.subspan(sizeof(prefix), prefix.info_size_bytes),
                                "state header");
}

StateInfo ParseStateInfo(ByteSpan state_bytes) {
  StateInfo info = ParseStateHeader(state_bytes, state_bytes.size());
  Digest checksum;
  std::memcpy(&checksum, state_bytes.data(), sizeof(checksum));
  if (checksum != ComputeDigest(state_bytes.subspan(sizeof(checksum)))) {
    throw Error("the state is damaged: its checksum is wrong");
  }
  info.digest = ComputeDigest(state_bytes);
  return info;
}

}  // namespace farpipe
