#include "protocol/membership/fragment_coding.h"

#include "base/serialize.h"

namespace farpipe {

std::vector<Fragment> SplitIntoFragments(ByteSpan encoding) {
  constexpr size_t kFragmentBytes = kMaxFrameHeaderBytes / 4;
  std::vector<Fragment> fragments;
  for (size_t offset = 0; offset < encoding.size(); offset += kFragmentBytes) {
    const ByteSpan part =
        encoding.subspan(offset, std::min(kFragmentBytes, encoding.size() - offset));
    fragments.push_back(
        {offset, offset + part.size() == encoding.size(), {part.begin(), part.end()}});
  }
  return fragments;
}

std::optional<Packet> FragmentAssembler::AddFragment(const Fragment& fragment) {
  if (fragment.offset == 0) encoding_.clear();
  // The first ones may have arrived before this node started.
  if (fragment.offset != encoding_.size()) return std::nullopt;
  if (encoding_.size() + fragment.bytes.size() > kMaxExpandedBytes) {
    throw Error("malformed message: its fragments exceed {} bytes", kMaxExpandedBytes);
  }
  encoding_.insert(encoding_.end(), fragment.bytes.begin(), fragment.bytes.end());
  if (!fragment.is_last) return std::nullopt;
  return Deserialize<Packet>(std::exchange(encoding_, {}), "fragmented message");
}

}  // namespace farpipe
