#include "stage/sum_encoding.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/serialize.h"
#include "codec/errors.h"
#include "stage/shared_buffer.h"
#include "stage/sum_block_coding.h"
#include "stage/sum_kernels.h"

namespace farpipe {
namespace {

constexpr uint32_t kFormatVersion = 3;

// An encoded sum is this prefix, the SumHeader in MessagePack, and the blocks.
struct SumPrefix {
  Digest checksum;  // Of every byte after this field.
  uint32_t format_version = kFormatVersion;
  uint32_t header_size_bytes = 0;
};

struct SumHeader {
  SumIdentity identity;
  SumShard shard;
  MicrobatchSet microbatches;
  ScalarSums scalars;
  std::vector<uint32_t> block_sizes_bytes;
  // The sum of the shard's values and loss, modulo 2^64. A merge adds those of its terms instead of
  // computing it, so every replica can check the additions that one replica has made for all.
  uint64_t value_checksum = 0;
  FARPIPE_FIELDS(identity, shard, microbatches, scalars, block_sizes_bytes, value_checksum)
};

uint64_t GetLossTerm(SumShard shard, const ScalarSums& scalars) {
  return shard.HasScalars() ? static_cast<uint64_t>(scalars.loss) : 0;
}

Buffer<int64_t> DecodeBlock(const SumLayout& layout, size_t block,
                            std::span<const ByteSpan> terms) {
  Buffer<int64_t> values(layout.GetBlockSize(block));
  std::fill_n(values.data(), values.size(), 0);
  for (const ByteSpan term : terms) AddSumBlock(layout, block, term, values.span());
  return values;
}

// `encode_block` may add to `value_checksum`.
SharedBytes AssembleSum(const SumLayout& layout, SumHeader header,
                        const std::atomic<uint64_t>& value_checksum,
                        FunctionRef<Bytes(size_t)> encode_block, ThreadPool& pool) {
  if (!header.shard.HasScalars()) header.scalars = {};
  const IndexRange range = layout.GetBlockRange(header.shard);
  std::vector<Bytes> blocks(range.size());
  pool.ParallelFor(blocks.size(),
                   [&](size_t position) { blocks[position] = encode_block(range[position]); });
  header.value_checksum = value_checksum;
  std::vector<size_t> block_offsets = {0};
  for (const Bytes& block : blocks) {
    header.block_sizes_bytes.push_back(static_cast<uint32_t>(block.size()));
    block_offsets.push_back(block_offsets.back() + block.size());
  }
  const Bytes header_bytes = Serialize(header);

  Buffer<uint8_t> output(sizeof(SumPrefix) + header_bytes.size() + block_offsets.back());
  SumPrefix prefix{.header_size_bytes = static_cast<uint32_t>(header_bytes.size())};
  std::memcpy(output.data(), &prefix, sizeof(prefix));
  uint8_t* const first_block =
      std::copy(header_bytes.begin(), header_bytes.end(), &output[sizeof(prefix)]);
  pool.ParallelFor(blocks.size(), [&](size_t position) {
    std::ranges::copy(std::exchange(blocks[position], {}), first_block + block_offsets[position]);
  });
  prefix.checksum = ComputeDigest(output.span().subspan(sizeof(Digest)));
  std::memcpy(output.data(), &prefix, sizeof(prefix));
  return ShareBuffer(std::move(output));
}

// Returns the header, and appends the blocks to `blocks`.
SumHeader ParseSum(ByteSpan bytes, std::vector<ByteSpan>& blocks) {
  VerifySumChecksum(bytes);
  SumPrefix prefix;
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  bytes = bytes.subspan(sizeof(prefix));
  if (prefix.format_version != kFormatVersion || prefix.header_size_bytes > bytes.size()) {
    throw RefusalError("a gradient sum does not have format version {}", kFormatVersion);
  }
  SumHeader header;
  try {
    header = Deserialize<SumHeader>(bytes.first(prefix.header_size_bytes), "gradient sum");
  } catch (const Error& error) {
    throw RefusalError("{}", error.what());
  }
  bytes = bytes.subspan(prefix.header_size_bytes);
  for (const uint32_t size : header.block_sizes_bytes) {
    if (size > bytes.size()) throw RefusalError("a gradient sum is shorter than its blocks");
    blocks.push_back(bytes.first(size));
    bytes = bytes.subspan(size);
  }
  return header;
}

void CheckHeader(const SumHeader& header, const SumIdentity& identity, const SumLayout& layout) {
  if (header.identity != identity) {
    throw RefusalError(
        "expected a gradient sum of run {}, stage {}, step {}, but received one of run {}, "
        "stage {}, step {}",
        identity.run_id.ToHex(), identity.stage, identity.step, header.identity.run_id.ToHex(),
        header.identity.stage, header.identity.step);
  }
  if (!layout.HasShard(header.shard) ||
      header.block_sizes_bytes.size() != layout.GetBlockRange(header.shard).size()) {
    throw RefusalError("shard {} of {} of a gradient sum of {} blocks cannot have {} blocks",
                       header.shard.index, header.shard.count, layout.GetBlockCount(),
                       header.block_sizes_bytes.size());
  }
}

}  // namespace

void VerifySumChecksum(ByteSpan bytes) {
  SumPrefix prefix;
  if (bytes.size() < sizeof(prefix)) throw ChecksumError("a gradient sum is truncated");
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  if (prefix.checksum != ComputeDigest(bytes.subspan(sizeof(Digest)))) {
    throw ChecksumError("a gradient sum has a wrong checksum");
  }
}

void VerifySumValues(const SumLayout& layout, const SumIdentity& identity, ByteSpan bytes,
                     ThreadPool& pool) {
  std::vector<ByteSpan> blocks;
  const SumHeader header = ParseSum(bytes, blocks);
  CheckHeader(header, identity, layout);
  std::atomic<uint64_t> value_checksum = GetLossTerm(header.shard, header.scalars);
  const IndexRange range = layout.GetBlockRange(header.shard);
  pool.ParallelFor(blocks.size(), [&](size_t position) {
    const size_t block = range[position];
    const Buffer<int64_t> values = DecodeBlock(layout, block, {&blocks[position], 1});
    value_checksum += AddValues(values.span());
    const Bytes encoded = EncodeSumBlock(layout, block, values.span(), true);
    const ByteSpan term = encoded;
    if (!std::ranges::equal(values.span(), DecodeBlock(layout, block, {&term, 1}).span())) {
      throw ArithmeticError(
          "block {} of a gradient sum of stage {}, step {} changes when it is "
          "encoded and decoded",
          block, identity.stage, identity.step);
    }
  });
  if (value_checksum != header.value_checksum) {
    throw RefusalError(
        "a gradient sum of stage {}, step {} is not the sum of its terms; a replica has added them "
        "wrongly",
        identity.stage, identity.step);
  }
}

SharedBytes EncodeGradientSum(const SumLayout& layout, const SumIdentity& identity,
                              const GradientSum& sum, bool compact, ThreadPool& pool,
                              SumShard shard) {
  std::atomic<uint64_t> value_checksum = GetLossTerm(shard, sum.scalars());
  const auto encode_block = [&](size_t block) {
    value_checksum += sum.VerifyBlock(block);
    return EncodeSumBlock(layout, block, sum.GetBlock(block), compact);
  };
  return AssembleSum(layout, {identity, shard, sum.microbatches(), sum.scalars()}, value_checksum,
                     encode_block, pool);
}

EncodedTotal::EncodedTotal(const SumLayout& layout, const SumIdentity& identity,
                           std::span<const SharedBytes> sums, ThreadPool& pool, SumShard shard)
    : layout_(layout),
      identity_(identity),
      shard_(shard),
      blocks_(layout.GetBlockRange(shard)),
      terms_(layout.GetBlockCount()) {
  std::vector<SumHeader> headers(sums.size());
  std::vector<std::vector<ByteSpan>> blocks(sums.size());
  pool.ParallelFor(sums.size(), [&](size_t index) {
    headers[index] = ParseSum(sums[index].span(), blocks[index]);
  });
  std::vector<MicrobatchSet> block_sets(terms_.size());
  for (size_t index = 0; index < sums.size(); ++index) {
    const SumHeader& header = headers[index];
    CheckHeader(header, identity, layout);
    sums_.push_back(sums[index].span());
    const IndexRange range = layout.GetBlockRange(header.shard);
    for (size_t position = 0; position < blocks[index].size(); ++position) {
      const size_t block = range[position];
      if (block_sets[block].Intersects(header.microbatches)) {
        throw RefusalError("two gradient sums of stage {}, step {} contain the same microbatch",
                           identity.stage, identity.step);
      }
      block_sets[block].InsertAll(header.microbatches);
      terms_[block].push_back(blocks[index][position]);
    }
    microbatches_.InsertAll(header.microbatches);
    value_checksum_ += header.value_checksum;
    has_other_blocks_ |= !shard.Contains(header.shard);
    if (header.shard.HasScalars()) scalars_.Add(header.scalars, 1);
  }
  for (size_t block = 0; block < block_sets.size(); ++block) {
    if (blocks_.Contains(block) && block_sets[block] != microbatches_) {
      throw RefusalError(
          "the gradient sums of stage {}, step {} have block {} of only {} of their {} "
          "microbatches",
          identity.stage, identity.step, block, block_sets[block].size(), microbatches_.size());
    }
  }
}

void EncodedTotal::VerifyTotal(uint64_t value_sum, ThreadPool& pool) const {
  if (value_sum + static_cast<uint64_t>(scalars_.loss) == value_checksum_) return;
  for (const ByteSpan sum : sums_) VerifySumValues(layout_, identity_, sum, pool);
  throw ArithmeticError("{} correct gradient sums of stage {}, step {} have a wrong total",
                        sums_.size(), identity_.stage, identity_.step);
}

// A mere concatenation keeps its terms' linear checksum, by which its receiver checks them.
SharedBytes EncodedTotal::Encode(bool compact, ThreadPool& pool) const {
  const bool is_concatenation =
      !has_other_blocks_ &&
      std::ranges::all_of(terms_, [](const auto& terms) { return terms.size() <= 1; });
  std::atomic<uint64_t> value_sum = 0;
  std::atomic<uint64_t> value_checksum =
      is_concatenation ? value_checksum_ : GetLossTerm(shard_, scalars_);
  const auto encode_block = [&](size_t block) {
    const std::vector<ByteSpan>& terms = terms_[block];
    if (is_concatenation && !terms.empty())
      return Bytes(terms.front().begin(), terms.front().end());
    const Buffer<int64_t> values = DecodeBlock(layout_, block, terms);
    const uint64_t block_sum = AddValues(values.span());
    value_sum += block_sum;
    value_checksum += block_sum;
    return EncodeSumBlock(layout_, block, values.span(), compact);
  };
  SharedBytes sum = AssembleSum(layout_, {identity_, shard_, microbatches_, scalars_},
                                value_checksum, encode_block, pool);
  if (is_concatenation) return sum;
  // A new checksum for a part of the terms must not hide that they are wrong.
  if (has_other_blocks_) {
    pool.ParallelFor(terms_.size(), [&](size_t block) {
      if (blocks_.Contains(block) || terms_[block].empty()) return;
      value_sum += AddValues(DecodeBlock(layout_, block, terms_[block]).span());
    });
  }
  VerifyTotal(value_sum, pool);
  return sum;
}

Digest EncodedTotal::ConvertToFloats(std::span<float> values, ThreadPool& pool) const {
  FARPIPE_CHECK(shard_.count == 1);
  if (has_other_blocks_) {
    throw RefusalError("a gradient sum of stage {}, step {} has blocks outside segment {}",
                       identity_.stage, identity_.step, shard_.segment_index);
  }
  std::vector<Digest> block_digests(blocks_.size());
  std::atomic<uint64_t> value_sum = 0;
  pool.ParallelFor(blocks_.size(), [&](size_t position) {
    const size_t block = blocks_[position];
    Buffer<int64_t> sums = DecodeBlock(layout_, block, terms_[block]);
    const std::array digests{Digest{0, block}, ComputeDigest(AsBytes(sums.span()))};
    block_digests[position] = ComputeDigest(AsBytes(std::span(digests)));
    value_sum += AddValues(sums.span());
    ConvertSums(sums.span(), &values[layout_.GetBlockOffset(block)]);
  });
  VerifyTotal(value_sum, pool);
  return std::accumulate(block_digests.begin(), block_digests.end(),
                         shard_.HasScalars() ? ComputeDigest(Serialize(scalars_)) : Digest());
}

}  // namespace farpipe
