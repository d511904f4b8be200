#include "base/microbatch_set.h"

#include <algorithm>
#include <bit>

#include "base/error.h"

namespace farpipe {
namespace {

enum Encoding : uint8_t { kBitmap, kGaps };
// This gap adds no member, so that longer gaps can be written.
constexpr int kSkip = 255;

size_t GetByteIndex(Microbatch microbatch) { return static_cast<size_t>(microbatch.value()) / 8; }
uint8_t GetBitMask(Microbatch microbatch) {
  return static_cast<uint8_t>(1U << (static_cast<unsigned>(microbatch.value()) % 8));
}

}  // namespace

MicrobatchSet MicrobatchSet::CreateFull(int count) {
  MicrobatchSet set;
  set.bitmap_.assign(count / 8, 0xff);
  if (count % 8 != 0) set.bitmap_.push_back(GetBitMask(Microbatch(count)) - 1);
  return set;
}

Bytes MicrobatchSet::Encode() const {
  if (empty()) return {};
  if (static_cast<size_t>(size()) >= bitmap_.size()) {
    Bytes bytes(bitmap_.size() + 1, kBitmap);
    std::copy(bitmap_.begin(), bitmap_.end(), bytes.begin() + 1);
    return bytes;
  }
  Bytes bytes{kGaps};
  Microbatch next;
  for (const Microbatch member : ListMembers()) {
    bytes.insert(bytes.end(), (member - next) / kSkip, kSkip);
    bytes.push_back(static_cast<uint8_t>((member - next) % kSkip));
    next = member + 1;
  }
  return bytes;
}

MicrobatchSet MicrobatchSet::Decode(ByteSpan bytes) {
  constexpr size_t kMaxSizeBytes = size_t{1} << 20;
  MicrobatchSet set;
  if (bytes.empty()) return set;
  if (bytes.size() > kMaxSizeBytes || bytes[0] > kGaps ||
      (bytes[0] == kBitmap && bytes.back() == 0)) {
    throw Error("malformed set of microbatches");
  }
  if (bytes[0] == kBitmap) {
    set.bitmap_.assign(bytes.begin() + 1, bytes.end());
    return set;
  }
  Microbatch next;
  for (const uint8_t gap : bytes.subspan(1)) {
    next = next + gap;
    if (gap == kSkip) continue;
    set.Insert(next);
    ++next;
  }
  return set;
}

int MicrobatchSet::size() const {
  int count = 0;
  for (const uint8_t byte : bitmap_) count += std::popcount(byte);
  return count;
}

bool MicrobatchSet::Contains(Microbatch microbatch) const {
  const size_t index = GetByteIndex(microbatch);
  return index < bitmap_.size() && (bitmap_[index] & GetBitMask(microbatch)) != 0;
}

bool MicrobatchSet::Intersects(const MicrobatchSet& other) const {
  for (size_t index = 0; index < std::min(bitmap_.size(), other.bitmap_.size()); ++index) {
    if ((bitmap_[index] & other.bitmap_[index]) != 0) return true;
  }
  return false;
}

bool MicrobatchSet::IsWithin(int count) const {
  if (bitmap_.empty()) return true;
  const size_t bit_count = 8 * bitmap_.size() - std::countl_zero(bitmap_.back());
  return bitmap_.back() != 0 && bit_count <= static_cast<size_t>(count);
}

std::vector<Microbatch> MicrobatchSet::ListMembersExcept(const MicrobatchSet& excluded,
                                                         size_t max_count) const {
  std::vector<Microbatch> members;
  for (size_t index = 0; index < bitmap_.size() && members.size() < max_count; ++index) {
    unsigned bits = bitmap_[index];
    if (index < excluded.bitmap_.size()) bits &= ~unsigned{excluded.bitmap_[index]};
    for (; bits != 0 && members.size() < max_count; bits &= bits - 1) {
      members.emplace_back(static_cast<int>(index) * 8 + std::countr_zero(bits));
    }
  }
  return members;
}

void MicrobatchSet::Insert(Microbatch microbatch) {
  FARPIPE_CHECK(microbatch.value() >= 0);
  bitmap_.resize(std::max(bitmap_.size(), GetByteIndex(microbatch) + 1));
  bitmap_[GetByteIndex(microbatch)] |= GetBitMask(microbatch);
}

void MicrobatchSet::Erase(Microbatch microbatch) {
  if (!Contains(microbatch)) return;
  bitmap_[GetByteIndex(microbatch)] ^= GetBitMask(microbatch);
  while (!bitmap_.empty() && bitmap_.back() == 0) bitmap_.pop_back();
}

void MicrobatchSet::InsertAll(const MicrobatchSet& other) {
  bitmap_.resize(std::max(bitmap_.size(), other.bitmap_.size()));
  for (size_t index = 0; index < other.bitmap_.size(); ++index) {
    bitmap_[index] |= other.bitmap_[index];
  }
}

}  // namespace farpipe
