#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "data/tokenizer_file.h"

namespace farpipe {

inline constexpr const char* kSpecialTokensMapFileName = "special_tokens_map.json";
inline constexpr const char* kAddedTokensFileName = "added_tokens.json";
inline constexpr const char* kAddedTokensDecoderKey = "added_tokens_decoder";

// Tokens that the user names, by their text. An empty start token stands for none.
struct GivenDocumentTokens {
  std::optional<std::string> start_token;
  std::optional<std::string> end_token;
};

// Returns the tokens that are not given from file.document_tokens, or else from the tokenizer's
// settings: the start token is the one that transformers puts before a text, and the end token the
// one at which its model stops, if any. Throws Error if a named token does not exist, or if the
// settings are malformed.
DocumentTokens SelectDocumentTokens(const TokenizerFile& file,
                                    const GivenDocumentTokens& given = {});

// How a model was trained, as far as that affects its prompts and the end of their continuations.
struct TokenizerUse {
  // The model continues a checkpoint, whose special tokens and generation settings still apply.
  bool continues_checkpoint = false;
  bool masks_documents = false;
};

// `generate` and the export share these.
struct GenerationTokens {
  int32_t first_id = -1;  // Precedes each prompt, unless it is -1.
  std::set<int32_t> stop_ids;
};

// Throws Error if the settings of `file` are malformed.
GenerationTokens SelectGenerationTokens(const TokenizerFile& file, const TokenizerUse& use);

// Returns the text of each token that the settings of `file` call special. Throws Error.
std::set<std::string> ListSpecialTokens(const TokenizerFile& file);

// These read a tokenizer's settings, and throw nlohmann::json::exception if they are malformed. An
// absent file gives an empty object.
nlohmann::json ParseSourceFile(const TokenizerFile& file, const char* name);
nlohmann::json ParseTokenizerConfig(const TokenizerFile& file);
// The same with the values of special_tokens_map.json, where transformers prefers those.
nlohmann::json ParseEffectiveConfig(const TokenizerFile& file);
// Returns the added tokens that the settings list, by the IDs that they declare.
std::multimap<int64_t, std::string> ListDeclaredTokens(const TokenizerFile& file);
std::string ReadSpecialToken(const nlohmann::json& config, const char* key);
// Returns the token that the post-processor of a tokenizer.json puts before a text, or -1.
int32_t FindPrependedId(const nlohmann::json& processor);

}  // namespace farpipe
