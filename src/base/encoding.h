#pragma once

// The primitives of the canonical encoding: a subset of MessagePack with one form for each value.

#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>

#include "base/bytes.h"

namespace farpipe {

// Writes each value in its shortest form.
class Encoder {
 public:
  Encoder() { bytes_.reserve(kInitialCapacityBytes); }

  void WriteNil();
  void WriteBool(bool value);
  void WriteUnsigned(uint64_t value);
  void WriteSigned(int64_t value);
  // A value that a 64-bit integer represents is written as that integer, and -0.0 as 0.
  void WriteReal(float value);
  void WriteReal(double value);
  void WriteString(std::string_view text);
  void WriteBinary(ByteSpan bytes);
  // The elements, or the alternating keys and values, follow.
  void WriteArraySize(size_t count);
  void WriteMapSize(size_t count);

  Bytes TakeBytes() && { return std::move(bytes_); }

 private:
  static constexpr size_t kInitialCapacityBytes = 128;

  void WriteTagged(int tag, uint64_t value, int size_bytes);
  // `first_tag` is followed by `min_size_bytes`, and each later tag by twice as many.
  void WriteShortest(int first_tag, int min_size_bytes, uint64_t value);
  bool WriteIfInteger(double value);

  Bytes bytes_;
};

// Accepts every MessagePack form of a value. All methods throw Error, naming the description, if
// the input ends or holds another type.
class Decoder {
 public:
  Decoder(ByteSpan bytes, std::string_view description)
      : input_(bytes), description_(description) {}

  // Returns false, and reads nothing, if the next value is not nil.
  bool ConsumeNil();
  bool ReadBool();
  uint64_t ReadUnsigned(uint64_t maximum);
  // The minimum is -`maximum` - 1.
  int64_t ReadSigned(int64_t maximum);
  double ReadReal();
  // A string or a binary. The result refers to the input.
  ByteSpan ReadBytes();
  size_t ReadArraySize();
  size_t ReadMapSize();
  void SkipValues(uint64_t count);

  void Require(bool has_expected_type) const;
  void CheckIsAtEnd() const;

 private:
  enum class Type : uint8_t { kNil, kBool, kUnsigned, kNegative, kReal, kBytes, kArray, kMap };
  struct Token {
    Type type;
    uint64_t value;  // A number, the bits of an int64_t or of a double, or a size.
  };

  Token ReadToken();
  uint64_t ReadExpectedToken(Type type);
  ByteSpan ConsumeBytes(uint64_t size_bytes);
  uint64_t ConsumeInteger(int size_bytes);

  ByteSpan input_;
  std::string_view description_;
};

}  // namespace farpipe
