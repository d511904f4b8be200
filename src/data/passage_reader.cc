#include "data/passage_reader.h"

#include <utf8.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/digest.h"
#include "base/error.h"
#include "data/characters.h"

namespace farpipe {
namespace {

constexpr size_t kMaxPassageBytes = 32 << 10;
// Hashing a prefix lets a document of any size be assigned before it ends.
constexpr size_t kHashedBytes = 1 << 20;

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Cuts documents into passages. The cuts do not depend on how the text is divided among calls.
class PassageSplitter {
 public:
  explicit PassageSplitter(const std::function<void(Passage)>& visit) : visit_(visit) {}

  // `text` is valid UTF-8, and does not end between the CR and the LF of a line end.
  void AppendText(std::string_view text) {
    for (size_t end = text.find('\r'); end != std::string_view::npos; end = text.find('\r')) {
      pending_.append(text.substr(0, end));
      text.remove_prefix(end + 1);
      if (!text.starts_with('\n')) pending_ += '\n';
    }
    pending_.append(text);
    if (pending_.size() > kHashedBytes) EmitPassages();
  }

  void EndDocument() {
    if (pending_.empty()) return;
    EmitPassages();
    EmitPassage(pending_, true);
    pending_.clear();
  }

 private:
  // Emits all but the last passage of pending_.
  void EmitPassages() {
    std::string_view rest = pending_;
    if (starts_document_) document_hash_ = ComputeDigest(AsBytes(rest.substr(0, kHashedBytes))).low;
    while (rest.size() > kMaxPassageBytes) {
      const size_t size = FindCut(rest);
      EmitPassage(rest.substr(0, size), false);
      rest.remove_prefix(size);
    }
    pending_.erase(0, pending_.size() - rest.size());
  }

  // Prefers the start of a run of whitespace, where tokenizers start a word: first one that begins
  // with a space, because a token may span a line end.
  static size_t FindCut(std::string_view text) {
    constexpr std::string_view kWhitespace = " \t\n";
    for (const std::string_view separators : {kWhitespace.substr(0, 1), kWhitespace}) {
      for (size_t cut = kMaxPassageBytes; cut > kMaxPassageBytes / 2; --cut) {
        if (separators.find(text[cut]) != std::string_view::npos &&
            kWhitespace.find(text[cut - 1]) == std::string_view::npos) {
          return cut;
        }
      }
    }
    size_t cut = kMaxPassageBytes;
    while (IsUtf8ContinuationByte(text[cut])) --cut;
    return cut;
  }

  void EmitPassage(std::string_view text, bool ends_document) {
    visit_({std::string(text), document_hash_, starts_document_, ends_document});
    starts_document_ = ends_document;
  }

  const std::function<void(Passage)>& visit_;
  std::string pending_;
  bool starts_document_ = true;
  uint64_t document_hash_ = 0;
};

// Reads in blocks, so that memory does not grow with the length of a line.
void ReadPlainText(std::istream& input, const std::string& name, PassageSplitter& splitter) {
  constexpr size_t kBlockBytes = 1 << 16;
  constexpr size_t kMaxCharacterBytes = 4;
  std::string text;
  int64_t line_number = 1;
  while (input) {
    const size_t carried_size = text.size();
    text.resize(carried_size + kBlockBytes);
    text.resize(carried_size + input.read(&text[carried_size], kBlockBytes).gcount());
    size_t size = utf8::find_invalid(text.begin(), text.end()) - text.begin();
    size = std::min(size, text.find('\0'));
    line_number += std::count(text.data(), text.data() + size, '\n');
    // A character or a CRLF that the block's end divides is carried over to the next block.
    if (text.size() - size >= (input ? kMaxCharacterBytes : 1)) {
      throw Error(
          "{}:{}: byte 0x{:02x} is not UTF-8 text; decompress the file or convert it to UTF-8",
          name, line_number, static_cast<uint8_t>(text[size]));
    }
    if (input && text[size - 1] == '\r') --size;
    splitter.AppendText({text.data(), size});
    text.erase(0, size);
  }
  splitter.EndDocument();
}

void ReadJsonLines(std::istream& input, const std::string& name, const std::string& text_field,
                   PassageSplitter& splitter) {
  std::string line;
  for (int64_t line_number = 1; std::getline(input, line); ++line_number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    nlohmann::json record;
    try {
      record = nlohmann::json::parse(line);
    } catch (const nlohmann::json::exception& error) {
      throw Error("{}:{}: invalid JSON (expected one object per line): {:.200}", name, line_number,
                  error.what());
    }
    const auto field = record.find(text_field);
    if (field == record.end() || !field->is_string()) {
      throw Error("{}:{}: expected a JSON object with the string field \"{}\" (see --text-field)",
                  name, line_number, text_field);
    }
    splitter.AppendText(field->get_ref<const std::string&>());
    splitter.EndDocument();
  }
}

std::ifstream OpenAfterByteOrderMark(const std::filesystem::path& path) {
  std::ifstream input(path, std::ios::binary);
  if (!input) throw Error("cannot open {}: {}", path.string(), std::strerror(errno));
  if (!std::filesystem::is_regular_file(path)) {
    throw Error("{} is not a regular file; each input is read twice", path.string());
  }
  std::string start(kByteOrderMark.size(), '\0');
  input.read(start.data(), std::ssize(start));
  input.clear();
  if (start != kByteOrderMark) input.seekg(0);
  return input;
}

bool IsJsonLines(const std::filesystem::path& path) {
  const std::string extension = path.extension();
  constexpr std::array kExtensions = {".jsonl", ".ndjson", ".json"};
  return std::any_of(kExtensions.begin(), kExtensions.end(), [&](const char* candidate) {
    return strcasecmp(extension.c_str(), candidate) == 0;
  });
}

}  // namespace

void VisitPassages(const std::vector<std::filesystem::path>& paths, const std::string& text_field,
                   const std::function<void(Passage)>& visit) {
  PassageSplitter splitter(visit);
  for (const std::filesystem::path& path : paths) {
    std::ifstream input = OpenAfterByteOrderMark(path);
    if (IsJsonLines(path)) {
      ReadJsonLines(input, path, text_field, splitter);
    } else {
      ReadPlainText(input, path, splitter);
    }
    if (input.bad()) throw Error("cannot read {}: {}", path.string(), std::strerror(errno));
  }
}

}  // namespace farpipe
