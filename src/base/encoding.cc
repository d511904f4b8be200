#include "base/encoding.h"

#include <bit>
#include <cmath>

namespace farpipe {
namespace {

// MessagePack's first bytes. A "fix" form holds its value in the low bits of the tag.
constexpr int kFixMap = 0x80;
constexpr int kFixArray = 0x90;
constexpr int kFixString = 0xa0;
constexpr int kNil = 0xc0;
constexpr int kFalse = 0xc2;
constexpr int kBinary8 = 0xc4;
constexpr int kFloat32 = 0xca;
constexpr int kFloat64 = 0xcb;
constexpr int kUnsigned8 = 0xcc;
constexpr int kSigned8 = 0xd0;
constexpr int kString8 = 0xd9;
constexpr int kArray16 = 0xdc;
constexpr int kMap16 = 0xde;
constexpr int kNegativeFixInteger = 0xe0;

}  // namespace

void Encoder::WriteTagged(int tag, uint64_t value, int size_bytes) {
  bytes_.push_back(tag);
  for (int index = size_bytes - 1; index >= 0; --index) bytes_.push_back(value >> (8 * index));
}

void Encoder::WriteShortest(int first_tag, int min_size_bytes, uint64_t value) {
  int size_bytes = min_size_bytes;
  for (; size_bytes < 8 && value >> (8 * size_bytes) != 0; size_bytes *= 2) ++first_tag;
  WriteTagged(first_tag, value, size_bytes);
}

void Encoder::WriteNil() { bytes_.push_back(kNil); }

void Encoder::WriteBool(bool value) { bytes_.push_back(kFalse + (value ? 1 : 0)); }

void Encoder::WriteUnsigned(uint64_t value) {
  value < kFixMap ? bytes_.push_back(value) : WriteShortest(kUnsigned8, 1, value);
}

void Encoder::WriteSigned(int64_t value) {
  if (value >= 0) return WriteUnsigned(value);
  if (value >= -32) return bytes_.push_back(value);
  int exponent = 0;
  while (exponent < 3 && value < -(int64_t{1} << ((8 << exponent) - 1))) ++exponent;
  WriteTagged(kSigned8 + exponent, value, 1 << exponent);
}

bool Encoder::WriteIfInteger(double value) {
  if (!(value >= -0x1p63 && value < 0x1p64) || std::trunc(value) != value) return false;
  value < 0 ? WriteSigned(static_cast<int64_t>(value))
            : WriteUnsigned(static_cast<uint64_t>(value));
  return true;
}

void Encoder::WriteReal(float value) {
  if (!WriteIfInteger(value)) WriteTagged(kFloat32, std::bit_cast<uint32_t>(value), 4);
}

void Encoder::WriteReal(double value) {
  if (!WriteIfInteger(value)) WriteTagged(kFloat64, std::bit_cast<uint64_t>(value), 8);
}

void Encoder::WriteString(std::string_view text) {
  text.size() < 32 ? bytes_.push_back(kFixString + text.size())
                   : WriteShortest(kString8, 1, text.size());
  bytes_.insert(bytes_.end(), text.begin(), text.end());
}

void Encoder::WriteBinary(ByteSpan bytes) {
  WriteShortest(kBinary8, 1, bytes.size());
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
}

void Encoder::WriteArraySize(size_t count) {
  count < 16 ? bytes_.push_back(kFixArray + count) : WriteShortest(kArray16, 2, count);
}

void Encoder::WriteMapSize(size_t count) {
  count < 16 ? bytes_.push_back(kFixMap + count) : WriteShortest(kMap16, 2, count);
}

void Decoder::Require(bool has_expected_type) const {
  if (!has_expected_type) throw Error("malformed {}: a field has an unexpected type", description_);
}

void Decoder::CheckIsAtEnd() const {
  if (!input_.empty()) throw Error("malformed {}: trailing bytes", description_);
}

ByteSpan Decoder::ConsumeBytes(uint64_t size_bytes) {
  if (size_bytes > input_.size()) throw Error("malformed {}: insufficient bytes", description_);
  const ByteSpan bytes = input_.first(size_bytes);
  input_ = input_.subspan(size_bytes);
  return bytes;
}

uint64_t Decoder::ConsumeInteger(int size_bytes) {
  uint64_t value = 0;
  for (const uint8_t byte : ConsumeBytes(size_bytes)) value = value << 8 | byte;
  return value;
}

Decoder::Token Decoder::ReadToken() {
  const auto tag = static_cast<int>(ConsumeInteger(1));
  const auto get_offset = [&](int first_tag) { return static_cast<uint64_t>(tag - first_tag); };
  const auto consume_sized = [&](int first_tag, int min_size_bytes) {
    return ConsumeInteger(min_size_bytes << (tag - first_tag));
  };
  if (tag < kFixMap) return {Type::kUnsigned, get_offset(0)};
  if (tag < kFixArray) return {Type::kMap, get_offset(kFixMap)};
  if (tag < kFixString) return {Type::kArray, get_offset(kFixArray)};
  if (tag < kNil) return {Type::kBytes, get_offset(kFixString)};
  if (tag == kNil) return {Type::kNil, 0};
  if (tag >= kNegativeFixInteger) return {Type::kNegative, get_offset(256)};
  if (get_offset(kFalse) < 2) return {Type::kBool, get_offset(kFalse)};
  if (get_offset(kUnsigned8) < 4) return {Type::kUnsigned, consume_sized(kUnsigned8, 1)};
  if (get_offset(kBinary8) < 3) return {Type::kBytes, consume_sized(kBinary8, 1)};
  if (get_offset(kString8) < 3) return {Type::kBytes, consume_sized(kString8, 1)};
  if (get_offset(kArray16) < 2) return {Type::kArray, consume_sized(kArray16, 2)};
  if (get_offset(kMap16) < 2) return {Type::kMap, consume_sized(kMap16, 2)};
  if (tag == kFloat64) return {Type::kReal, ConsumeInteger(8)};
  if (tag == kFloat32) {
    const double value = std::bit_cast<float>(static_cast<uint32_t>(ConsumeInteger(4)));
    return {Type::kReal, std::bit_cast<uint64_t>(value)};
  }
  Require(get_offset(kSigned8) < 4);
  const int shift = 64 - (8 << (tag - kSigned8));
  const int64_t value = static_cast<int64_t>(consume_sized(kSigned8, 1) << shift) >> shift;
  return {value < 0 ? Type::kNegative : Type::kUnsigned, static_cast<uint64_t>(value)};
}

uint64_t Decoder::ReadExpectedToken(Type type) {
  const Token token = ReadToken();
  Require(token.type == type);
  return token.value;
}

bool Decoder::ConsumeNil() {
  if (input_.empty() || input_.front() != kNil) return false;
  ConsumeBytes(1);
  return true;
}

bool Decoder::ReadBool() { return ReadExpectedToken(Type::kBool) != 0; }

uint64_t Decoder::ReadUnsigned(uint64_t maximum) {
  const uint64_t value = ReadExpectedToken(Type::kUnsigned);
  Require(value <= maximum);
  return value;
}

int64_t Decoder::ReadSigned(int64_t maximum) {
  const auto [type, value] = ReadToken();
  Require(type == Type::kUnsigned || type == Type::kNegative);
  Require((type == Type::kNegative ? ~value : value) <= static_cast<uint64_t>(maximum));
  return static_cast<int64_t>(value);
}

double Decoder::ReadReal() {
  const auto [type, value] = ReadToken();
  if (type == Type::kUnsigned) return static_cast<double>(value);
  if (type == Type::kNegative) return static_cast<double>(static_cast<int64_t>(value));
  Require(type == Type::kReal);
  return std::bit_cast<double>(value);
}

ByteSpan Decoder::ReadBytes() { return ConsumeBytes(ReadExpectedToken(Type::kBytes)); }

size_t Decoder::ReadArraySize() { return ReadExpectedToken(Type::kArray); }

size_t Decoder::ReadMapSize() { return ReadExpectedToken(Type::kMap); }

void Decoder::SkipValues(uint64_t count) {
  for (; count > 0; --count) {
    const auto [type, value] = ReadToken();
    if (type == Type::kBytes) ConsumeBytes(value);
    if (type == Type::kArray) count += value;
    if (type == Type::kMap) count += 2 * value;
  }
}

}  // namespace farpipe
