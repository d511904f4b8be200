#include "launcher/trace_merge.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace farpipe {

void MergeTraces(const std::filesystem::path& input_directory,
                 const std::filesystem::path& output_path) {
  std::ofstream output(output_path);
  output << '[';
  const char* separator = "\n";
  for (const auto& entry : std::filesystem::directory_iterator(input_directory)) {
    std::ifstream input(entry.path());
    for (std::string line; std::getline(input, line);) {
      line.erase(line.rfind('}') + 1).erase(0, line.find('{'));
      if (!nlohmann::json::accept(line)) continue;
      output << separator << line;
      separator = ",\n";
    }
  }
  if (!(output << "\n]\n").flush()) throw Error("cannot write {}", output_path.string());
}

}  // namespace farpipe
