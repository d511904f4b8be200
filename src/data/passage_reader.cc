#include "data/passage_reader.h"

#include <utf8.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/error.h"
#include "data/chat_renderer.h"
#include "data/json_record.h"
#include "data/line_reader.h"
#include "data/python_client.h"

namespace farpipe {
namespace {

constexpr size_t kInspectedBytes = 512;
constexpr size_t kMaxTextLineBytes = 1 << 20;  // A longer line is read in parts.
constexpr size_t kMaxJsonLineBytes = 1 << 30;

// Returns the size of the longest prefix that is valid UTF-8.
size_t CountValidBytes(std::string_view text) {
  return utf8::find_invalid(text.begin(), text.end()) - text.begin();
}

bool HasJsonField(std::string_view line, const std::string& field) try {
  return ExtractJsonField(line, field).has_value();
} catch (const Error&) {
  return false;
}

// A JSON array or an indented object counts too, so that it is refused instead of read as text. So
// does a record after a comment or a cut line.
bool IsJson(const std::string& name, LineReader& lines, const std::string& text_field) {
  constexpr int kInspectedLines = 4;
  static const std::regex kNamePattern(R"(\.(jsonl|ndjson|json)(\.(gz|zstd?))?$)",
                                       std::regex::icase);
  static const std::regex kStartPattern(R"(\s*(\[\s*)?\{\s*"[^"\n]*"\s*:)");
  std::string_view text = lines.PeekBytes(kMaxTextLineBytes);
  const std::string_view prefix = text.substr(0, kInspectedBytes);
  if (std::regex_search(name, kNamePattern) ||
      std::regex_search(prefix.begin(), prefix.end(), kStartPattern,
                        std::regex_constants::match_continuous)) {
    return true;
  }
  for (int i = 0; i < kInspectedLines && !text.empty(); ++i) {
    const std::string_view line = text.substr(0, text.find('\n'));
    if (line.starts_with('{') && HasJsonField(line, text_field)) return true;
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
  return false;
}

// Returns `text_field`, or else "messages", if `line` has a list of objects there.
std::string FindChatFieldOfLine(std::string_view line, const std::string& text_field) {
  const auto record = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!record.is_object() || HasJsonField(line, text_field)) return "";
  for (const std::string& field :
       {text_field, std::string(text_field == "text" ? "messages" : "")}) {
    const auto list = record.find(field);
    if (list != record.end() && list->is_array() && !list->empty() && list->front().is_object())
      return field;
  }
  return "";
}

}  // namespace

std::string FindChatField(const InputFile& file, const std::string& text_field) {
  if (IsPipe(file)) return "";
  int64_t input_bytes = 0;
  LineReader lines(file, input_bytes);
  std::string_view text = lines.PeekBytes(kMaxTextLineBytes);
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  return FindChatFieldOfLine(text.substr(0, text.find('\n')), text_field);
}

PassageReader::PassageReader(ReadOptions options, std::function<void(Passage)> visit)
    : options_(std::move(options)), visit_(std::move(visit)), splitter_(visit_) {}

PassageReader::~PassageReader() = default;

void PassageReader::ReadFile(const InputFile& file) {
  const int64_t start_bytes = input_bytes_;
  LineReader lines(file, input_bytes_);
  const bool is_json = options_.format == TextFormat::kAutomatic
                           ? IsJson(file.name, lines, options_.text_field)
                           : options_.format != TextFormat::kPlainText;
  const std::string_view prefix = lines.PeekBytes(kInspectedBytes);
  const RecognizedFormat format = RecognizeFormat(prefix);
  if (format.signature == FileSignature::kParquet) {
    ReadParquet(file, start_bytes);
  } else if (format.signature != FileSignature::kNone) {
    const std::string message = fmt::format("{} is {}; convert it to text, JSON Lines or Parquet",
                                            file.name, format.description);
    // The other formats hold an unknown amount of text, which cannot count as one line.
    if (format.signature != FileSignature::kLfsPointer) throw Error("{}", message);
    RejectLine(message);
  } else if (prefix.empty() && is_json) {
    RejectLine(fmt::format("{} is empty; restore or remove it", file.name));
  } else if (prefix.empty()) {
    ++empty_file_count_;
  } else if (is_json) {
    ReadJsonLines(lines, file.name);
  } else if (prefix.find('\0') != std::string_view::npos) {
    // Some lines of a binary or UTF-16 file are valid by chance, so none is used.
    RejectLine(
        fmt::format("{}:1: byte 0x00 is not UTF-8 text; convert the file to UTF-8", file.name));
  } else {
    ReadPlainText(lines, file.name);
  }
}

void PassageReader::RejectLine(const std::string& message) const {
  if (!options_.report_bad_line) throw Error("{}, or pass --skip-bad-lines", message);
  options_.report_bad_line(message);
}

void PassageReader::AddDocument(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  splitter_.AppendText(text);
  splitter_.EndDocument();
}

void PassageReader::AddChat(std::string_view record, const std::string& location) {
  Passage passage;
  try {
    passage = options_.chat_renderer->RenderChat(record, options_.text_field);
  } catch (const BadChatError& error) {
    return RejectLine(fmt::format("{}: {}; repair the chat", location, error.what()));
  }
  visit_(std::move(passage));
}

void PassageReader::ReadPlainText(LineReader& lines, const std::string& name) {
  for (std::string_view line; !(line = lines.ReadLine(kMaxTextLineBytes)).empty();) {
    const size_t valid_size = std::min(CountValidBytes(line), line.find('\0'));
    if (valid_size == line.size()) {
      splitter_.AppendText(line);
    } else {
      RejectLine(fmt::format("{}:{}: byte 0x{:02x} is not UTF-8 text; convert the file to UTF-8",
                             name, lines.line_number(), static_cast<uint8_t>(line[valid_size])));
    }
  }
  splitter_.EndDocument();
}

void PassageReader::ReadJsonLines(LineReader& lines, const std::string& name) {
  int64_t line_number = 0;
  for (std::string_view line; !(line = lines.ReadLine(kMaxJsonLineBytes)).empty();) {
    if (std::exchange(line_number, lines.line_number()) == lines.line_number()) continue;
    if (lines.is_line_incomplete()) {
      RejectLine(
          fmt::format("{}:{}: the line is longer than the limit of 1 GiB", name, line_number));
    } else if (line.find_first_not_of(" \t\r\n") != std::string_view::npos) {
      ReadJsonLine(line, name, line_number);
    }
  }
}

void PassageReader::ReadJsonLine(std::string_view line, const std::string& name,
                                 int64_t line_number) {
  // The parser would take a zero byte for the end of the line.
  if (line.find('\0') != std::string_view::npos) {
    return RejectLine(fmt::format("{}:{}: byte 0x00 is not UTF-8 text; convert the file to UTF-8",
                                  name, line_number));
  }
  if (options_.chat_renderer != nullptr)
    return AddChat(line, fmt::format("{}:{}", name, line_number));
  std::optional<std::string> text;
  try {
    text = ExtractJsonField(line, options_.text_field);
  } catch (const Error& error) {
    return RejectLine(
        fmt::format("{}:{}: invalid JSON ({}); write one object per line or set --format", name,
                    line_number, error.what()));
  }
  if (!text && !FindChatFieldOfLine(line, options_.text_field).empty()) {
    return RejectLine(
        fmt::format("{}:{}: the line is a chat, but the input is read as text; prepare chats by "
                    "themselves with --format chat",
                    name, line_number));
  }
  if (!text) {
    return RejectLine(fmt::format(
        "{}:{}: expected a JSON object with the string field \"{}\"; set --text-field or --format",
        name, line_number, options_.text_field));
  }
  AddDocument(*text);
}

void PassageReader::ReadParquet(const InputFile& file, int64_t start_bytes) {
  if (IsPipe(file)) throw Error("{} is Parquet, which cannot be read from a pipe", file.name);
  if (!parquet_client_) parquet_client_ = std::make_unique<PythonClient>();
  const std::string operation = "read " + file.name;
  const bool has_chats = options_.chat_renderer != nullptr;
  const int64_t row_count = std::stoll(
      parquet_client_
          ->CallFunction("open_parquet",
                         {file.path.native(), options_.text_field, has_chats ? "chat" : "text"},
                         operation)
          .at(0));
  const auto size_bytes = static_cast<int64_t>(std::filesystem::file_size(file.path));
  for (int64_t row_number = 0; row_number < row_count;) {
    for (const std::string& text :
         parquet_client_->CallFunction(has_chats ? "read_chats" : "read_rows", {}, operation)) {
      input_bytes_ =
          start_bytes + static_cast<int64_t>(__int128_t{size_bytes} * ++row_number / row_count);
      if (has_chats) {
        AddChat(text, fmt::format("{}: row {}", file.name, row_number));
      } else if (CountValidBytes(text) == text.size()) {
        AddDocument(text);
      } else {
        RejectLine(fmt::format("{}: row {}: the column \"{}\" is null or not UTF-8; repair the row",
                               file.name, row_number, options_.text_field));
      }
    }
  }
}

}  // namespace farpipe
