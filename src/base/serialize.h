#pragma once

// MessagePack encoding of plain structs that declare FARPIPE_FIELDS, and of enums, variants and
// standard containers of them. With ordered containers, equal values have equal encodings.

#include <algorithm>
#include <msgpack.hpp>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "base/fields.h"
#include "base/ids.h"
#include "base/microbatch_set.h"

namespace farpipe {

template <typename T>
concept HasFields = requires(T value) {
  value.GetFields();
};

template <typename T>
Bytes Serialize(const T& value) {
  msgpack::sbuffer buffer(256);
  msgpack::pack(buffer, value);
  return {buffer.data(), buffer.data() + buffer.size()};
}

// Throws Error, naming `description`, if `bytes` is not the encoding of a T. No declared length may
// exceed the size of the input, which bounds the memory that malformed input can claim.
template <typename T>
T Deserialize(ByteSpan bytes, std::string_view description) {
  constexpr size_t kMaxDepth = 16;
  const size_t size = bytes.size();
  try {
    size_t offset = 0;
    const msgpack::object_handle handle =
        msgpack::unpack(AsText(bytes).data(), size, offset, nullptr, nullptr,
                        msgpack::unpack_limit(size, size, size, size, 0, kMaxDepth));
    if (offset != size) throw msgpack::unpack_error("trailing bytes");
    T value{};
    handle.get().convert(value);
    return value;
  } catch (const msgpack::unpack_error& error) {
    throw Error("malformed {}: {}", description, error.what());
  } catch (const msgpack::type_error&) {
    throw Error("malformed {}: a field has an unexpected type", description);
  }
}

}  // namespace farpipe

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <typename T>
  struct pack<T, std::enable_if_t<farpipe::HasFields<T>>> {
    template <typename Stream>
    packer<Stream>& operator()(packer<Stream>& output, const T& value) const {
      return output.pack(value.GetFields());
    }
  };

  template <typename T>
  struct convert<T, std::enable_if_t<farpipe::HasFields<T>>> {
    const msgpack::object& operator()(const msgpack::object& input, T& value) const {
      auto fields = value.GetFields();
      input.convert(fields);
      return input;
    }
  };

  template <typename T>
  struct pack<T, std::enable_if_t<std::is_enum_v<T>>> {
    template <typename Stream>
    packer<Stream>& operator()(packer<Stream>& output, const T& value) const {
      return output.pack(static_cast<std::underlying_type_t<T>>(value));
    }
  };

  template <typename T>
  struct convert<T, std::enable_if_t<std::is_enum_v<T>>> {
    const msgpack::object& operator()(const msgpack::object& input, T& value) const {
      value = static_cast<T>(input.as<std::underlying_type_t<T>>());
      return input;
    }
  };

  template <typename Tag, typename Integer>
  struct pack<farpipe::TypedIndex<Tag, Integer>> {
    template <typename Stream>
    packer<Stream>& operator()(packer<Stream>& output,
                               farpipe::TypedIndex<Tag, Integer> index) const {
      return output.pack(index.value());
    }
  };

  template <typename Tag, typename Integer>
  struct convert<farpipe::TypedIndex<Tag, Integer>> {
    const msgpack::object& operator()(const msgpack::object& input,
                                      farpipe::TypedIndex<Tag, Integer>& index) const {
      index = farpipe::TypedIndex<Tag, Integer>(input.as<Integer>());
      return input;
    }
  };

  template <>
  struct pack<farpipe::MicrobatchSet> {
    template <typename Stream>
    packer<Stream>& operator()(packer<Stream>& output, const farpipe::MicrobatchSet& set) const {
      return output.pack(set.Encode());
    }
  };

  template <>
  struct convert<farpipe::MicrobatchSet> {
    const msgpack::object& operator()(const msgpack::object& input,
                                      farpipe::MicrobatchSet& set) const {
      set = farpipe::MicrobatchSet::Decode(input.as<farpipe::Bytes>());
      return input;
    }
  };

  // A variant is the pair [index of the alternative, value].
  template <typename... Types>
  struct pack<std::variant<Types...>> {
    template <typename Stream>
    packer<Stream>& operator()(packer<Stream>& output, const std::variant<Types...>& value) const {
      output.pack_array(2).pack(value.index());
      std::visit([&](const auto& alternative) { output.pack(alternative); }, value);
      return output;
    }
  };

  template <typename... Types>
  struct convert<std::variant<Types...>> {
    const msgpack::object& operator()(const msgpack::object& input,
                                      std::variant<Types...>& value) const {
      std::pair<size_t, msgpack::object> tagged;
      input.convert(tagged);
      if (tagged.first >= sizeof...(Types)) throw msgpack::type_error();
      size_t index = 0;
      ((index++ == tagged.first ? void(tagged.second.convert(value.template emplace<Types>()))
                                : void()),
       ...);
      return input;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack
