#include "data/json_record.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

class FieldExtractor final : public Json::json_sax_t {
 public:
  explicit FieldExtractor(std::string_view field) : field_(field) {}

  std::optional<std::string> TakeValue() { return std::move(value_); }
  const std::string& error() const { return error_; }

  bool key(string_t& name) override {
    if (depth_ != 1) return true;
    is_in_field_ = name == field_;
    if (is_in_field_) value_.reset();  // The last of equal keys counts.
    return true;
  }
  bool string(string_t& text) override {
    if (depth_ == 1 && is_in_field_) value_ = std::move(text);
    return true;
  }
  bool start_object(size_t /*size*/) override { return ChangeDepth(1); }
  bool end_object() override { return ChangeDepth(-1); }
  bool start_array(size_t /*size*/) override { return ChangeDepth(1); }
  bool end_array() override { return ChangeDepth(-1); }
  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    const std::string_view cause = error.what();  // It ends with a quotation of the input.
    error_ = fmt::format("{:.200}", cause.substr(0, cause.find("; last read")));
    return false;
  }

 private:
  bool ChangeDepth(int change) {
    depth_ += change;
    return true;
  }

  std::string_view field_;
  int64_t depth_ = 0;
  bool is_in_field_ = false;
  std::optional<std::string> value_;
  std::string error_;
};

constexpr size_t kEscapeBytes = 6;

// Whether `text` starts with the escape of one of the 1,024 surrogates from `first_unit` on.
bool StartsWithSurrogate(std::string_view text, unsigned first_unit) {
  unsigned unit = 0;
  return text.size() >= kEscapeBytes && text.starts_with("\\u") &&
         std::from_chars(&text[2], &text[2] + 4, unit, 16).ec == std::errc() &&
         unit - first_unit < 0x400;
}

// Whether `word` is NaN, Infinity, or a number that no double holds.
bool IsNonFiniteNumber(std::string_view word) {
  double value = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), value);
  return word == "NaN" || word == "Infinity" || word == "-Infinity" ||
         (end == word.end() && error == std::errc::result_out_of_range);
}

// Replaces Python's extensions by standard JSON of the same length, so errors keep their columns.
std::string ReplaceExtensions(std::string_view record) {
  std::string result(record);
  bool is_in_string = false;
  for (size_t position = 0, size = 1; position < record.size(); position += size, size = 1) {
    const std::string_view rest = record.substr(position);
    if (rest[0] == '"') {
      is_in_string = !is_in_string;
    } else if (!is_in_string) {
      size = std::clamp<size_t>(rest.find_first_of("\"[]{},: \t\r\n"), 1, rest.size());
      if (IsNonFiniteNumber(rest.substr(0, size))) {
        result.replace(position, size, size, ' ')[position] = '0';
      }
    } else if (StartsWithSurrogate(rest, 0xd800) &&
               StartsWithSurrogate(rest.substr(kEscapeBytes), 0xdc00)) {
      size = 2 * kEscapeBytes;
    } else if (StartsWithSurrogate(rest, 0xd800) || StartsWithSurrogate(rest, 0xdc00)) {
      result.replace(position, kEscapeBytes, "\\ufffd");
    } else if (rest[0] == '\\') {
      size = 2;
    }
  }
  return result;
}

}  // namespace

std::optional<std::string> ExtractJsonField(std::string_view record, std::string_view field) {
  FieldExtractor extractor(field);
  if (Json::sax_parse(record, &extractor)) return extractor.TakeValue();
  extractor = FieldExtractor(field);
  if (Json::sax_parse(ReplaceExtensions(record), &extractor)) return extractor.TakeValue();
  throw Error("{}", extractor.error());
}

}  // namespace farpipe
