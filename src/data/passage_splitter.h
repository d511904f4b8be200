#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace farpipe {

// A part of one document: the unit of parallel encoding.
struct Passage {
  std::string text;            // valid UTF-8 with LF line ends; not empty
  uint64_t document_hash = 0;  // of the document's first MiB
  bool starts_document = false;
  bool ends_document = false;
  std::string context;        // see TokenizerInput
  std::string answer_ranges;  // see TokenizerInput; a chat is one passage, with its own line ends
};

// Cuts documents into passages, and turns CRLF and CR into LF. A cut is at the start of a word,
// unless a whole MiB has no such position. The cuts do not depend on how the text is divided among
// calls.
class PassageSplitter {
 public:
  explicit PassageSplitter(std::function<void(Passage)> visit) : visit_(std::move(visit)) {}

  // `text` is valid UTF-8, and does not end between the CR and the LF of a line end.
  void AppendText(std::string_view text);
  void EndDocument();

 private:
  // Emits passages from the start of pending_ while more than `kept_bytes` remain.
  void EmitPassages(size_t kept_bytes);

  std::function<void(Passage)> visit_;
  std::string pending_;
  bool starts_document_ = true;
  uint64_t document_hash_ = 0;
};

}  // namespace farpipe
