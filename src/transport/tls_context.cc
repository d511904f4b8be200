#include "transport/tls_context.h"

#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "base/text_file.h"

namespace farpipe {

std::string ReadSecretFile(const std::filesystem::path& path) {
  constexpr size_t kMaxSecretBytes = 4096;
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr std::string_view kWhiteSpace = " \t\r\n";
  std::string secret = ReadTextFile(path, kMaxSecretBytes);
  if (secret.starts_with(kByteOrderMark)) secret.erase(0, kByteOrderMark.size());
  secret.erase(secret.find_last_not_of(kWhiteSpace) + 1);
  secret.erase(0, secret.find_first_not_of(kWhiteSpace));
  if (secret.empty()) throw Error("the secret file {} is empty", path.string());
  if ((std::filesystem::status(path).permissions() & std::filesystem::perms::others_read) !=
      std::filesystem::perms::none) {
    throw Error("the secret file {0} is world-readable; run `chmod 600 {0}`", path.string());
  }
  return secret;
}

TlsContext::TlsContext(std::string_view secret)
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  static constexpr std::string_view kIdentity = "farpipe";
  const std::string key_material = fmt::format("farpipe pre-shared key 1\n{}", secret);
  SHA256(AsBytes(key_material).data(), key_material.size(), key_.data());

  SSL_CTX* const context = context_.get();
  FARPIPE_CHECK(context != nullptr);
  SSL_CTX_set_app_data(context, this);
  FARPIPE_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  FARPIPE_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // Frames carry their length, so truncation is detected without close_notify.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_psk_client_callback(
      context, [](SSL* ssl, const char* /*hint*/, char* identity, unsigned max_identity_bytes,
                  unsigned char* key, unsigned max_key_bytes) {
        identity[kIdentity.copy(identity, max_identity_bytes - 1)] = '\0';
        return CopyKey(ssl, key, max_key_bytes);
      });
  SSL_CTX_set_psk_server_callback(
      context, [](SSL* ssl, const char* identity, unsigned char* key, unsigned max_key_bytes) {
        return identity == kIdentity ? CopyKey(ssl, key, max_key_bytes) : 0;
      });
}

unsigned TlsContext::CopyKey(SSL* ssl, unsigned char* key, unsigned max_key_bytes) {
  const auto& source = static_cast<TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))->key_;
  if (max_key_bytes < source.size()) return 0;
  std::copy(source.begin(), source.end(), key);
  return source.size();
}

}  // namespace farpipe
