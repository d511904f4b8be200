#include "objects/aws_settings.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstdlib>
#include <filesystem>
#include <initializer_list>
#include <map>
#include <sstream>

#include "base/error.h"
#include "base/text_file.h"

namespace farpipe {
namespace {

constexpr size_t kMaxFileBytes = 1 << 20;
constexpr int kDefaultAttemptCount = 8;
constexpr int kDefaultTimeoutMs = 30'000;

// A key that is indented below `s3 =` is named "s3.KEY".
using Section = std::map<std::string, std::string>;
using IniFile = std::map<std::string, Section>;

std::string TrimSpaces(std::string_view text) {
  constexpr std::string_view kSpaces = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kSpaces), text.size()));
  return std::string(text.substr(0, text.find_last_not_of(kSpaces) + 1));
}

// Values are often pasted with the quotes of a shell, which `docker --env-file` keeps too.
std::string TrimValue(std::string_view text) {
  std::string value = TrimSpaces(text);
  const bool is_quoted =
      value.size() >= 2 && (value[0] == '"' || value[0] == '\'') && value.back() == value[0];
  return is_quoted ? value.substr(1, value.size() - 2) : value;
}

std::string GetVariable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : TrimValue(value);
}

std::string SelectFirstValue(std::initializer_list<std::string> values) {
  for (const std::string& value : values) {
    if (!value.empty()) return value;
  }
  return "";
}

// Editors and shells of Windows write a byte order mark, or UTF-16.
std::string DecodeText(std::string text) {
  for (const std::string_view mark : {"\xEF\xBB\xBF", "\xFF\xFE", "\xFE\xFF"}) {
    if (text.starts_with(mark)) text.erase(0, mark.size());
  }
  std::erase(text, '\0');
  return text;
}

std::string RemoveComment(const std::string& line) {
  const std::string spaced_line = " " + line;
  size_t end = spaced_line.size();
  for (const char* start : {" #", " ;", "\t#", "\t;"}) end = std::min(end, spaced_line.find(start));
  return line.substr(0, end);
}

// "[profile NAME]" is the section NAME. Keys before the first section are those of "default".
IniFile ReadIniFile(const std::string& path) {
  std::error_code error;
  if (path.empty() || (!std::filesystem::exists(path, error) && !error)) return {};
  IniFile file;
  std::string section_name = "default";
  std::string parent_key;
  size_t parent_indentation = 0;
  std::istringstream lines(DecodeText(ReadTextFile(path, kMaxFileBytes)));
  for (std::string raw_line; std::getline(lines, raw_line);) {
    const std::string line = TrimSpaces(RemoveComment(raw_line));
    if (line.starts_with('[')) {
      section_name = TrimSpaces(line.substr(1, line.find(']') - 1));
      if (section_name.starts_with("profile ")) section_name = TrimValue(section_name.substr(8));
      file[section_name];
      parent_key.clear();
    } else if (const size_t separator = line.find_first_of("=:"); separator != std::string::npos) {
      std::string key = TrimSpaces(line.substr(0, separator));
      for (char& character : key) {
        character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
      }
      const std::string value = TrimValue(line.substr(separator + 1));
      const size_t indentation = raw_line.find_first_not_of(" \t");
      if (!parent_key.empty() && indentation > parent_indentation) {
        key.insert(0, parent_key + ".");
      } else {
        parent_key = value.empty() ? key : "";
        parent_indentation = indentation;
      }
      file[section_name][key] = value;
    }
  }
  return file;
}

std::string GetSharedFilePath(const char* variable_name, const char* default_path) {
  std::string path = SelectFirstValue({GetVariable(variable_name), default_path});
  if (!path.starts_with("~/")) return path;
  const std::string home_directory = GetVariable("HOME");
  return home_directory.empty() ? "" : home_directory + path.substr(1);
}

void CheckCredentials(const AwsCredentials& credentials) {
  if (credentials.access_key_id.empty() != credentials.secret_access_key.empty()) {
    throw Error("only one of the access key ID and the secret access key is set in {}",
                credentials.origin);
  }
  // These two become header values.
  for (const std::string* value : {&credentials.access_key_id, &credentials.session_token}) {
    if (std::ranges::any_of(*value, [](unsigned char code) { return std::isgraph(code) == 0; })) {
      throw Error("the credentials in {} contain a space or an unprintable character",
                  credentials.origin);
    }
  }
}

// The selected profile of both shared files.
struct Profile {
  std::string description;
  Section credentials;
  Section config;
  Section services;
};

Profile ReadProfile() {
  const std::string given_name =
      SelectFirstValue({GetVariable("AWS_PROFILE"), GetVariable("AWS_DEFAULT_PROFILE")});
  const std::string name = SelectFirstValue({given_name, "default"});
  const std::string credentials_path =
      GetSharedFilePath("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials");
  const std::string config_path = GetSharedFilePath("AWS_CONFIG_FILE", "~/.aws/config");
  IniFile credentials = ReadIniFile(credentials_path);
  IniFile config = ReadIniFile(config_path);
  Profile profile{fmt::format("the profile '{}' of {}", name,
                              SelectFirstValue({credentials_path, "~/.aws/credentials"}))};
  if (name != "default" && !credentials.contains(name) && !config.contains(name)) {
    throw Error("AWS_PROFILE names {}, which does not exist", profile.description);
  }
  profile.credentials = credentials[name];
  profile.config = config[name];
  // The credentials file takes precedence for every key.
  for (const auto& [key, value] : profile.credentials) profile.config[key] = value;
  profile.services = config["services " + profile.config["services"]];
  return profile;
}

AwsCredentials SelectCredentials(Profile& profile) {
  AwsCredentials credentials{GetVariable("AWS_ACCESS_KEY_ID"), GetVariable("AWS_SECRET_ACCESS_KEY"),
                             GetVariable("AWS_SESSION_TOKEN"),
                             "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"};
  if (!credentials.access_key_id.empty() || !credentials.secret_access_key.empty()) {
    return credentials;
  }
  Section& section =
      profile.credentials.contains("aws_access_key_id") ? profile.credentials : profile.config;
  if (!section["aws_access_key_id"].empty() || !section["aws_secret_access_key"].empty()) {
    return {section["aws_access_key_id"], section["aws_secret_access_key"],
            section["aws_session_token"], profile.description};
  }
  for (const char* key : {"role_arn", "sso_session", "sso_start_url", "credential_process"}) {
    if (!profile.config.contains(key)) continue;
    throw Error(
        "{} uses {}, which is not supported; write its keys to the credentials file, or set the "
        "variables that `aws configure export-credentials --format env` prints",
        profile.description, key);
  }
  return {.origin = fmt::format("AWS_ACCESS_KEY_ID, or in {}", profile.description)};
}

int ParsePositiveInteger(const char* name, const std::string& text, int default_value) {
  if (text.empty()) return default_value;
  int value = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, value).ptr != end || value < 1) {
    throw Error("{} must be a positive integer, but is '{}'", name, text);
  }
  return value;
}

std::string NormalizeEndpoint(std::string url) {
  if (url.empty()) return url;
  if (!url.starts_with("http://") && !url.starts_with("https://")) {
    throw Error(
        "AWS_ENDPOINT_URL, or the profile's endpoint_url, must start with https:// or http://");
  }
  const size_t host_offset = url.find("//") + 2;
  while (url.size() > host_offset && url.back() == '/') url.pop_back();
  if (url.size() == host_offset || url.find_first_of("@?# \t\r\n") != std::string::npos) {
    throw Error(
        "AWS_ENDPOINT_URL, or the profile's endpoint_url, must be SCHEME://HOST[:PORT][/PATH], "
        "without credentials or a query");
  }
  return url;
}

}  // namespace

bool IsRegionName(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char code) {
    return std::isalnum(code) != 0 || code == '-' || code == '_';
  });
}

AwsSettings ReadAwsSettings() {
  Profile profile = ReadProfile();
  Section& config = profile.config;
  AwsSettings settings{
      .credentials = SelectCredentials(profile),
      .region = SelectFirstValue({GetVariable("AWS_REGION"), GetVariable("AWS_DEFAULT_REGION"),
                                  config["region"], "us-east-1"}),
      .endpoint_url = NormalizeEndpoint(
          SelectFirstValue({GetVariable("AWS_ENDPOINT_URL_S3"), GetVariable("AWS_ENDPOINT_URL"),
                            profile.services["s3.endpoint_url"], config["s3.endpoint_url"],
                            config["endpoint_url"]})),
      .ca_bundle_path = SelectFirstValue({GetVariable("AWS_CA_BUNDLE"), config["ca_bundle"]}),
      .max_attempt_count = ParsePositiveInteger(
          "AWS_MAX_ATTEMPTS",
          SelectFirstValue({GetVariable("AWS_MAX_ATTEMPTS"), config["max_attempts"]}),
          kDefaultAttemptCount),
      .progress_timeout = std::chrono::milliseconds(ParsePositiveInteger(
          "FARPIPE_S3_TIMEOUT_MS", GetVariable("FARPIPE_S3_TIMEOUT_MS"), kDefaultTimeoutMs))};
  CheckCredentials(settings.credentials);
  if (!IsRegionName(settings.region)) {
    throw Error("AWS_REGION, or the profile's region, must be a name such as us-east-1");
  }
  return settings;
}

BucketAddress GetBucketAddress(const std::string& endpoint_url, const std::string& region,
                               const std::string& bucket) {
  if (endpoint_url.empty()) {
    const std::string host =
        fmt::format("s3.{}.amazonaws.com{}", region, region.starts_with("cn-") ? ".cn" : "");
    // AWS's certificate covers only one further label.
    const bool is_label = std::ranges::all_of(bucket, [](unsigned char code) {
      return std::islower(code) != 0 || std::isdigit(code) != 0 || code == '-';
    });
    if (is_label) return {"https", bucket + "." + host, ""};
    return {"https", host, "/" + bucket};
  }
  const size_t scheme_size = endpoint_url.find("://");
  const std::string rest = endpoint_url.substr(scheme_size + 3) + "/" + bucket;
  const size_t path_offset = rest.find('/');
  return {endpoint_url.substr(0, scheme_size), rest.substr(0, path_offset),
          rest.substr(path_offset)};
}

}  // namespace farpipe
