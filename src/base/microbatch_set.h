#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace farpipe {

// A set of microbatch indices, stored as a bitmap without trailing zero bytes, so that equal sets
// have equal encodings.
class MicrobatchSet {
 public:
  // Returns {0, ..., count - 1}.
  static MicrobatchSet CreateFull(int count);

  // The encoding is a bitmap or, where that is shorter, the gaps between the members: a replica of
  // a large stage owns a few of thousands. Decode throws Error if `bytes` is malformed.
  Bytes Encode() const;
  static MicrobatchSet Decode(ByteSpan bytes);

  bool empty() const { return bitmap_.empty(); }
  int size() const;
  bool Contains(Microbatch microbatch) const;
  bool Intersects(const MicrobatchSet& other) const;
  // Whether all members are below `count` and the encoding is canonical. Check a decoded set.
  bool IsWithin(int count) const;
  // Returns the members in ascending order.
  std::vector<Microbatch> ListMembers() const { return ListMembersExcept({}, SIZE_MAX); }
  // The same for the first `max_count` members that are not in `excluded`.
  std::vector<Microbatch> ListMembersExcept(const MicrobatchSet& excluded, size_t max_count) const;

  void Insert(Microbatch microbatch);
  void Erase(Microbatch microbatch);
  void InsertAll(const MicrobatchSet& other);

  bool operator==(const MicrobatchSet&) const = default;
  std::strong_ordering operator<=>(const MicrobatchSet& other) const {
    return AsText(bitmap_) <=> AsText(other.bitmap_);
  }

 private:
  std::vector<uint8_t> bitmap_;
};

}  // namespace farpipe
