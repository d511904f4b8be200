#include "objects/s3_signature.h"

#include <fmt/chrono.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <array>
#include <cctype>

namespace farpipe {
namespace {

using HashBuffer = std::array<uint8_t, EVP_MAX_MD_SIZE>;

std::string ComputeHash(const EVP_MD* algorithm, ByteSpan bytes) {
  HashBuffer hash{};
  unsigned size_bytes = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), hash.data(), &size_bytes, algorithm, nullptr) != 1) {
    throw Error("OpenSSL cannot compute {}", EVP_MD_get0_name(algorithm));
  }
  return std::string(AsText(ByteSpan(hash).first(size_bytes)));
}

std::string ComputeHmac(const std::string& key, std::string_view text) {
  HashBuffer hash{};
  unsigned size_bytes = 0;
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), AsBytes(text).data(),
           text.size(), hash.data(), &size_bytes) == nullptr) {
    throw Error("OpenSSL cannot compute an HMAC");
  }
  return std::string(AsText(ByteSpan(hash).first(size_bytes)));
}

}  // namespace

std::string EncodeUrlText(std::string_view text, std::string_view kept_characters) {
  constexpr std::string_view kUnreservedCharacters = "-._~";
  std::string encoded;
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    if (std::isalnum(code) != 0 || kUnreservedCharacters.find(character) != std::string::npos ||
        kept_characters.find(character) != std::string::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", code);
    }
  }
  return encoded;
}

std::string FormatQuery(const std::map<std::string, std::string>& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters) {
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, EncodeUrlText(value));
  }
  return query;
}

std::string ComputeMd5(ByteSpan bytes) { return ComputeHash(EVP_md5(), bytes); }

std::string EncodeHex(std::string_view bytes) {
  std::string text;
  for (const uint8_t byte : AsBytes(bytes)) text += fmt::format("{:02x}", byte);
  return text;
}

std::string EncodeBase64(std::string_view bytes) {
  Bytes text(bytes.size() / 3 * 4 + 5);
  text.resize(EVP_EncodeBlock(text.data(), AsBytes(bytes).data(), static_cast<int>(bytes.size())));
  return std::string(AsText(text));
}

void SignRequest(const SignedTarget& target, const AwsCredentials& credentials,
                 std::map<std::string, std::string>& headers) {
  const std::string timestamp = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(target.time));
  headers["x-amz-date"] = timestamp;
  if (!credentials.session_token.empty()) {
    headers["x-amz-security-token"] = credentials.session_token;
  }
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += fmt::format("{}{}", header_names.empty() ? "" : ";", name);
  }
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", target.method, target.encoded_path, target.query,
                  header_lines, header_names, headers.at("x-amz-content-sha256"));
  std::string key = "AWS4" + credentials.secret_access_key;
  std::string scope;
  for (const std::string& part :
       {timestamp.substr(0, 8), target.region, std::string("s3"), std::string("aws4_request")}) {
    key = ComputeHmac(key, part);
    scope += fmt::format("{}{}", scope.empty() ? "" : "/", part);
  }
  const std::string signed_text =
      fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                  EncodeHex(ComputeHash(EVP_sha256(), AsBytes(canonical_request))));
  headers["authorization"] = fmt::format(
      "AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
      credentials.access_key_id, scope, header_names, EncodeHex(ComputeHmac(key, signed_text)));
}

}  // namespace farpipe
