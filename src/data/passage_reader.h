#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "data/input_files.h"
#include "data/passage_splitter.h"

namespace farpipe {

class ChatRenderer;
class LineReader;
class PythonClient;

enum class TextFormat : uint8_t { kAutomatic, kPlainText, kJsonLines, kChats };

struct ReadOptions {
  TextFormat format = TextFormat::kAutomatic;
  std::string text_field = "text";        // of JSON Lines, and the column of Parquet
  ChatRenderer* chat_renderer = nullptr;  // only with kChats
  // Receives the file, line and cause of each bad line, which is then skipped. If it is empty, a
  // bad line throws Error.
  std::function<void(const std::string&)> report_bad_line;
};

// Returns the field that holds a list of messages in the first record of `file`, unless that record
// has the string `text_field`. Returns an empty string for a pipe, which it does not read.
std::string FindChatField(const InputFile& file, const std::string& text_field);

// Reads documents from plain text, JSON Lines and Parquet, and passes on their passages in order.
class PassageReader {
 public:
  PassageReader(ReadOptions options, std::function<void(Passage)> visit);
  ~PassageReader();

  // The bytes taken from the files so far, before decompression.
  int64_t input_bytes() const { return input_bytes_; }

  int64_t empty_file_count() const { return empty_file_count_; }  // of plain text

  // Throws Error if the file cannot be read or decompressed.
  void ReadFile(const InputFile& file);

 private:
  void RejectLine(const std::string& message) const;
  void AddDocument(std::string_view text);
  void AddChat(std::string_view record, const std::string& location);
  void ReadPlainText(LineReader& lines, const std::string& name);
  void ReadJsonLines(LineReader& lines, const std::string& name);
  void ReadJsonLine(std::string_view line, const std::string& name, int64_t line_number);
  void ReadParquet(const InputFile& file, int64_t start_bytes);

  ReadOptions options_;
  std::function<void(Passage)> visit_;
  PassageSplitter splitter_;
  int64_t input_bytes_ = 0;
  int64_t empty_file_count_ = 0;
  std::unique_ptr<PythonClient> parquet_client_;
};

}  // namespace farpipe
