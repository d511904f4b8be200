#pragma once

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

namespace farpipe {

// Returns the file's text without a byte order mark and surrounding white space. Throws Error if
// the file is unreadable, empty or larger than 4 KiB.
std::string ReadSecretFile(const std::filesystem::path& path);

// TLS 1.3 with an external pre-shared key and ECDHE: both ends prove that they hold the run's
// secret, and recorded traffic stays private if the secret leaks later. There are no certificates.
class TlsContext {
 public:
  explicit TlsContext(std::string_view secret);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  SSL_CTX* get() const { return context_.get(); }

  // A connection updates its sending key after this many records. RFC 8446 allows 2^24.5 for
  // AES-GCM, which a saturated 200 Mbit/s link reaches in four hours.
  uint64_t records_per_key = uint64_t{1} << 20;

 private:
  static unsigned CopyKey(SSL* ssl, unsigned char* key, unsigned max_key_bytes);

  std::array<uint8_t, 32> key_{};
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace farpipe
