#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace farpipe {

// Up to 32 KiB of one document: the unit of parallel encoding.
struct Passage {
  std::string text;            // valid UTF-8 with LF line ends; not empty
  uint64_t document_hash = 0;  // of the document's first MiB
  bool starts_document = false;
  bool ends_document = false;
};

// Calls `visit` for each passage of `paths`, in order. A file named *.jsonl, *.ndjson or *.json
// holds one JSON object per line, whose `text_field` is a document; any other file is one document.
// A byte order mark is dropped, and CRLF and CR become LF. Throws Error, naming the file and line,
// for invalid UTF-8 or JSON.
void VisitPassages(const std::vector<std::filesystem::path>& paths, const std::string& text_field,
                   const std::function<void(Passage)>& visit);

}  // namespace farpipe
