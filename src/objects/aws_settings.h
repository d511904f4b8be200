#pragma once

// The AWS_* variables and the shared files (docs/object-storage.md). No other source of credentials
// is consulted, and no error quotes a value that may hold one.

#include <chrono>
#include <string>

namespace farpipe {

struct AwsCredentials {
  std::string access_key_id;  // Empty for anonymous requests.
  std::string secret_access_key;
  std::string session_token;
  std::string origin;  // Where they were found, or were looked for.
};

struct AwsSettings {
  AwsCredentials credentials;
  std::string region;
  std::string endpoint_url;  // Without a final slash. Empty for AWS itself.
  std::string ca_bundle_path;
  int max_attempt_count = 0;
  std::chrono::milliseconds progress_timeout{};
};

// Throws Error, naming the variable or the file.
AwsSettings ReadAwsSettings();

bool IsRegionName(std::string_view name);

struct BucketAddress {
  std::string scheme;
  std::string host;  // With the port, if it has one.
  std::string path;  // Without a final slash.
};

BucketAddress GetBucketAddress(const std::string& endpoint_url, const std::string& region,
                               const std::string& bucket);

}  // namespace farpipe
