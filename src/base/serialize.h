#pragma once

// The canonical encoding of plain structs that declare FARPIPE_FIELDS, and of numbers, enums,
// strings, variants and standard containers of them. With ordered containers, equal values have
// equal encodings. Digests cover these bytes, so they never change; docs/formats.md defines them.

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/encoding.h"
#include "base/fields.h"
#include "base/ids.h"
#include "base/microbatch_set.h"
#include "base/shared_value.h"

namespace farpipe {

template <typename T>
concept HasFields = requires(T value) {
  value.GetFields();
};

namespace serialization {

template <typename T, template <typename...> class Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept IsTuple = kIsInstance<T, std::tuple> || kIsInstance<T, std::pair>;
template <typename T>
concept IsMap = requires {
  typename T::mapped_type;
};

template <typename T>
void WriteValue(Encoder& encoder, const T& value) {
  if constexpr (HasFields<T>) {
    WriteValue(encoder, value.GetFields());
  } else if constexpr (IsTuple<T>) {
    encoder.WriteArraySize(std::tuple_size_v<T>);
    std::apply([&](const auto&... fields) { (WriteValue(encoder, fields), ...); }, value);
  } else if constexpr (std::is_same_v<T, bool>) {
    encoder.WriteBool(value);
  } else if constexpr (std::is_enum_v<T>) {
    WriteValue(encoder, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    encoder.WriteReal(value);
  } else if constexpr (std::is_unsigned_v<T>) {
    encoder.WriteUnsigned(value);
  } else if constexpr (std::is_signed_v<T>) {
    encoder.WriteSigned(value);
  } else if constexpr (kIsInstance<T, TypedIndex>) {
    WriteValue(encoder, value.value());
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    encoder.WriteString(value);
  } else if constexpr (std::is_same_v<T, Bytes>) {
    encoder.WriteBinary(value);
  } else if constexpr (std::is_same_v<T, MicrobatchSet>) {
    encoder.WriteBinary(value.Encode());
  } else if constexpr (kIsInstance<T, std::optional>) {
    value ? WriteValue(encoder, *value) : encoder.WriteNil();
  } else if constexpr (kIsInstance<T, SharedValue>) {
    WriteValue(encoder, *value);
  } else if constexpr (kIsInstance<T, std::variant>) {
    encoder.WriteArraySize(2);
    encoder.WriteUnsigned(value.index());
    std::visit([&](const auto& alternative) { WriteValue(encoder, alternative); }, value);
  } else if constexpr (IsMap<T>) {
    encoder.WriteMapSize(value.size());
    for (const auto& [key, element] : value) {
      WriteValue(encoder, key);
      WriteValue(encoder, element);
    }
  } else {
    encoder.WriteArraySize(value.size());
    for (const auto& element : value) WriteValue(encoder, element);
  }
}

template <typename T>
void ReadValue(Decoder& decoder, T& value);

// Missing trailing fields keep their defaults, and unknown ones are skipped.
template <typename... Fields>
void ReadFields(Decoder& decoder, Fields&... fields) {
  size_t count = decoder.ReadArraySize();
  ((count > 0 ? (--count, ReadValue(decoder, fields)) : void()), ...);
  decoder.SkipValues(count);
}

template <typename... Types>
void ReadVariant(Decoder& decoder, std::variant<Types...>& value) {
  decoder.Require(decoder.ReadArraySize() == 2);
  const uint64_t selected_index = decoder.ReadUnsigned(sizeof...(Types) - 1);
  size_t index = 0;
  ((index++ == selected_index ? ReadValue(decoder, value.template emplace<Types>()) : void()), ...);
}

template <typename T>
void ReadValue(Decoder& decoder, T& value) {
  if constexpr (HasFields<T>) {
    std::apply([&](auto&... fields) { ReadFields(decoder, fields...); }, value.GetFields());
  } else if constexpr (IsTuple<T>) {
    std::apply([&](auto&... fields) { ReadFields(decoder, fields...); }, value);
  } else if constexpr (std::is_same_v<T, bool>) {
    value = decoder.ReadBool();
  } else if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    ReadValue(decoder, number);
    value = static_cast<T>(number);
  } else if constexpr (std::is_floating_point_v<T>) {
    value = static_cast<T>(decoder.ReadReal());
  } else if constexpr (std::is_unsigned_v<T>) {
    value = static_cast<T>(decoder.ReadUnsigned(std::numeric_limits<T>::max()));
  } else if constexpr (std::is_signed_v<T>) {
    value = static_cast<T>(decoder.ReadSigned(std::numeric_limits<T>::max()));
  } else if constexpr (kIsInstance<T, TypedIndex>) {
    decltype(value.value()) number{};
    ReadValue(decoder, number);
    value = T(number);
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>) {
    const ByteSpan bytes = decoder.ReadBytes();
    value.assign(bytes.begin(), bytes.end());
  } else if constexpr (std::is_same_v<T, MicrobatchSet>) {
    value = MicrobatchSet::Decode(decoder.ReadBytes());
  } else if constexpr (kIsInstance<T, std::optional>) {
    decoder.ConsumeNil() ? value.reset() : ReadValue(decoder, value.emplace());
  } else if constexpr (kIsInstance<T, SharedValue>) {
    typename T::Value contents{};
    ReadValue(decoder, contents);
    value = T(std::move(contents));
  } else if constexpr (kIsInstance<T, std::variant>) {
    ReadVariant(decoder, value);
  } else if constexpr (IsMap<T>) {
    value.clear();
    for (size_t count = decoder.ReadMapSize(); count > 0; --count) {
      typename T::key_type key{};
      ReadValue(decoder, key);
      ReadValue(decoder, value.try_emplace(value.end(), std::move(key))->second);
    }
  } else {
    value.clear();
    for (size_t count = decoder.ReadArraySize(); count > 0; --count) {
      typename T::value_type element{};
      ReadValue(decoder, element);
      value.insert(value.end(), std::move(element));
    }
  }
}

}  // namespace serialization

template <typename T>
Bytes Serialize(const T& value) {
  Encoder encoder;
  serialization::WriteValue(encoder, value);
  return std::move(encoder).TakeBytes();
}

// Throws Error, naming `description`, if `bytes` is not the encoding of a T. Memory is claimed only
// for elements that are present in the input.
template <typename T>
T Deserialize(ByteSpan bytes, std::string_view description) {
  Decoder decoder(bytes, description);
  T value{};
  serialization::ReadValue(decoder, value);
  decoder.CheckIsAtEnd();
  return value;
}

}  // namespace farpipe
