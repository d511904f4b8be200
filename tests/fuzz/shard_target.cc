#include "base/text_file.h"
#include "data/dataset.h"
#include "data/shard.h"
#include "fuzz/fuzz_target.h"
#include "support/temporary_directory.h"

namespace farpipe {
namespace {

constexpr size_t kTokenBytes = 24;

// Selector 0 makes the input a token file; selector 1 makes it the Megatron index of a valid one.
void ParseShard(ByteSpan input) {
  const TemporaryDirectory directory;
  const std::string path = directory.path() / "shard.bin";
  if (ConsumeSelector(input, 2) == 0) {
    WriteTextFile(path, AsText(input));
  } else {
    WriteTextFile(path, std::string(kTokenBytes, '\0'));
    WriteTextFile(directory.path() / "shard.idx", AsText(input));
  }
  const Dataset dataset =
      Dataset::Open({.train_patterns = {path}}, {.vocab_size = 300, .sequence_length = 2});
  for (const int32_t token : dataset.ReadTrainingSequences(0, 1)) {
    FARPIPE_CHECK(token >= 0 && token < 300);
  }
}

}  // namespace

FuzzTarget CreateShardTarget() {
  FuzzTarget target{{PrependSelector(0, Bytes(kTokenBytes))}, ParseShard};
  for (const int token_size_bytes : {2, 4}) {
    const LlmcHeader header =
        CreateLlmcHeader(token_size_bytes, static_cast<int>(kTokenBytes) / token_size_bytes);
    Bytes& input = target.seed_inputs.emplace_back(PrependSelector(0, AsBytes(std::span(header))));
    input.resize(input.size() + kTokenBytes);
  }
  std::string array = "\x93NUMPY\x01.L.{'descr': '<u2', 'fortran_order': False, 'shape': (3, 4), }";
  array[7] = array[9] = 0;
  array[8] = static_cast<char>(array.size() - 10);  // The size of the header.
  array.resize(array.size() + kTokenBytes);
  target.seed_inputs.push_back(PrependSelector(0, AsBytes(array)));
  Bytes index = CopyBytes(AsBytes("MMIDIDX"));
  index.resize(38);
  index[9] = 1;                 // The version.
  index[17] = 8;                // The code of uint16.
  index[18] = 1;                // The number of sequences.
  index[34] = kTokenBytes / 2;  // The length of the first.
  target.seed_inputs.push_back(PrependSelector(1, index));
  return target;
}

}  // namespace farpipe
