// libFuzzer's entry points. Usage: fuzz --target=NAME CORPUS_DIRECTORY [libFuzzer's flags]

#include <fmt/core.h>

#include <map>

#include "base/text_file.h"
#include "fuzz/fuzz_target.h"

namespace farpipe {
namespace {

FuzzTarget& GetTarget() {
  static FuzzTarget target;
  return target;
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  const std::map<std::string, FuzzTarget (*)()> factories = {
      {"--target=boundary", CreateBoundaryTarget},
      {"--target=checkpoint", CreateCheckpointTarget},
      {"--target=commit_log", CreateCommitLogTarget},
      {"--target=event", CreateEventTarget},
      {"--target=frame", CreateFrameTarget},
      {"--target=message", CreateMessageTarget},
      {"--target=shard", CreateShardTarget}};
  if (*argument_count < 3 || !factories.contains((*arguments)[1])) {
    throw Error("usage: fuzz --target=NAME CORPUS_DIRECTORY|INPUT_FILE [FLAG...]");
  }
  const FuzzTarget& target = GetTarget() = factories.at((*arguments)[1])();
  const std::filesystem::path corpus = (*arguments)[2];
  if (std::filesystem::is_regular_file(corpus)) return 0;
  std::filesystem::create_directories(corpus);
  for (size_t index = 0; index < target.seed_inputs.size(); ++index) {
    target.parse(target.seed_inputs[index]);
    WriteTextFile(corpus / fmt::format("seed-{}", index), AsText(target.seed_inputs[index]));
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  try {
    GetTarget().parse({data, size_bytes});
  } catch (const Error&) {
    return 0;
  }
  return 0;
}

}  // namespace farpipe
