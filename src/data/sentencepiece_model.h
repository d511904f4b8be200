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
  std::string character_map;  // the compiled normalization rules
  bool adds_dummy_prefix = true;
  bool removes_extra_whitespace = true;
  bool escapes_whitespace = true;

  // `content` is a model that SentencePiece has loaded.
  explicit SentencePieceModel(const std::string& content) {
    for (protozero::pbf_reader model(content); model.next();) {
      if (model.tag() == 1) {
        ReadPiece(model.get_message());
      } else if (model.tag() == 2) {
        ReadTrainerSpec(model.get_message());
      } else if (model.tag() == 3) {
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
  void ReadPiece(protozero::pbf_reader message) {
    Piece& piece = pieces.emplace_back();
    while (message.next()) {
      if (message.tag() == 1) {
        piece.text = message.get_string();
      } else if (message.tag() == 2) {
        piece.score = message.get_float();
      } else if (message.tag() == 3) {
        piece.type = static_cast<PieceType>(message.get_enum());
      } else {
        message.skip();
      }
    }
  }

  void ReadTrainerSpec(protozero::pbf_reader message) {
    while (message.next()) {
      if (message.tag() == 3) {
        algorithm = static_cast<Algorithm>(message.get_enum());
      } else if (message.tag() == 24) {
        treats_space_as_suffix = message.get_bool();
      } else if (message.tag() == 35) {
        has_byte_fallback = message.get_bool();
      } else {
        message.skip();
      }
    }
  }

  void ReadNormalizerSpec(protozero::pbf_reader message) {
    while (message.next()) {
      if (message.tag() == 2) {
        character_map = message.get_bytes();
      } else if (message.tag() == 3) {
        adds_dummy_prefix = message.get_bool();
      } else if (message.tag() == 4) {
        removes_extra_whitespace = message.get_bool();
      } else if (message.tag() == 5) {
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
