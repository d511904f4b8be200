#pragma once

// The fields of a tokenizer.model that SentencePiece's interface does not expose. Header-only,
// because the tokenizer module needs it too.

#include <cstdint>
#include <protozero/pbf_reader.hpp>
#include <string>
#include <vector>

namespace farpipe {

// The defaults and the numbers are those of sentencepiece_model.proto.
struct SentencePieceModel {
  enum class Algorithm : uint8_t { kUnigram = 1, kBytePair = 2, kWord = 3, kCharacter = 4 };
  enum class PieceType : uint8_t {
    kNormal = 1,
    kUnknown = 2,
    kControl = 3,
    kUserDefined = 4,
    kUnused = 5,
    kByte = 6
  };

  struct Piece {
    std::string text;
    float score = 0;
    PieceType type = PieceType::kNormal;
  };

  std::vector<Piece> pieces;
  Algorithm algorithm = Algorithm::kUnigram;
  bool has_byte_fallback = false;
  bool treats_space_as_suffix = false;
  std::string end_piece = "</s>";
  std::string character_map;  // the compiled normalization rules
  bool adds_dummy_prefix = true;
  bool removes_extra_whitespace = true;
  bool escapes_whitespace = true;

  // Throws protozero::exception if `content` is not a Protocol Buffers message.
  explicit SentencePieceModel(const std::string& content) {
    for (protozero::pbf_reader model(content); model.next();) {
      if (HasField(model, 1, kBytes)) {
        ReadPiece(model.get_message());
      } else if (HasField(model, 2, kBytes)) {
        ReadTrainerSpec(model.get_message());
      } else if (HasField(model, 3, kBytes)) {
        ReadNormalizerSpec(model.get_message());
      } else {
        model.skip();
      }
    }
  }

  // Whether every text has tokens that decode to it.
  bool IsLossless() const {
    return has_byte_fallback && character_map.empty() && !removes_extra_whitespace;
  }

 private:
  static constexpr auto kBytes = protozero::pbf_wire_type::length_delimited;
  static constexpr auto kFloat = protozero::pbf_wire_type::fixed32;
  static constexpr auto kVarint = protozero::pbf_wire_type::varint;

  static bool HasField(const protozero::pbf_reader& message, uint32_t tag,
                       protozero::pbf_wire_type type) {
    return message.tag() == tag && message.wire_type() == type;
  }

  void ReadPiece(protozero::pbf_reader message) {
    Piece& piece = pieces.emplace_back();
    while (message.next()) {
      if (HasField(message, 1, kBytes)) {
        piece.text = message.get_string();
      } else if (HasField(message, 2, kFloat)) {
        piece.score = message.get_float();
      } else if (HasField(message, 3, kVarint)) {
        piece.type = static_cast<PieceType>(message.get_enum());
      } else {
        message.skip();
      }
    }
  }

  void ReadTrainerSpec(protozero::pbf_reader message) {
    while (message.next()) {
      if (HasField(message, 3, kVarint)) {
        algorithm = static_cast<Algorithm>(message.get_enum());
      } else if (HasField(message, 24, kVarint)) {
        treats_space_as_suffix = message.get_bool();
      } else if (HasField(message, 35, kVarint)) {
        has_byte_fallback = message.get_bool();
      } else if (HasField(message, 47, kBytes)) {
        end_piece = message.get_string();
      } else {
        message.skip();
      }
    }
  }

  void ReadNormalizerSpec(protozero::pbf_reader message) {
    while (message.next()) {
      if (HasField(message, 2, kBytes)) {
        character_map = message.get_bytes();
      } else if (HasField(message, 3, kVarint)) {
        adds_dummy_prefix = message.get_bool();
      } else if (HasField(message, 4, kVarint)) {
        removes_extra_whitespace = message.get_bool();
      } else if (HasField(message, 5, kVarint)) {
        escapes_whitespace = message.get_bool();
      } else {
        message.skip();
      }
    }
  }
};

// SentencePiece writes a space as this character.
inline constexpr std::string_view kSpaceSymbol = "\u2581";

inline std::string RestoreSpaces(std::string piece) {
  for (size_t start = 0; (start = piece.find(kSpaceSymbol, start)) != std::string::npos;) {
    piece.erase(start + 1, kSpaceSymbol.size() - 1);
    piece[start] = ' ';
  }
  return piece;
}

}  // namespace farpipe
