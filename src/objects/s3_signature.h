#pragma once

// AWS Signature Version 4. libcurl's signer is not used: 8.14 signs a `+` in a query wrongly, and
// the server chooses the upload IDs and continuation tokens (journal/object-storage.md).

#include <ctime>
#include <map>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "objects/aws_settings.h"

namespace farpipe {

// Percent-encodes every byte but RFC 3986's unreserved ones and those of `kept_characters`.
std::string EncodeUrlText(std::string_view text, std::string_view kept_characters = "");

// Returns the query in the form that the signature covers.
std::string FormatQuery(const std::map<std::string, std::string>& parameters);

// Returns the 16 bytes.
std::string ComputeMd5(ByteSpan bytes);
std::string EncodeHex(std::string_view bytes);
std::string EncodeBase64(std::string_view bytes);

struct SignedTarget {
  std::string method;
  std::string encoded_path;
  std::string query;  // The result of FormatQuery.
  std::string region;
  std::time_t time = 0;
};

// Adds the date, the session token and the authorization to `headers`, whose names are lowercase
// and include "host" and "x-amz-content-sha256". All of them are signed.
void SignRequest(const SignedTarget& target, const AwsCredentials& credentials,
                 std::map<std::string, std::string>& headers);

}  // namespace farpipe
