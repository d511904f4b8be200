#include "objects/s3_store.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "objects/s3_client.h"
#include "objects/s3_signature.h"

namespace farpipe {
namespace {

// S3 allows parts of 5 MiB to 5 GiB.
constexpr int64_t kMinPartBytes = 8 << 20;
constexpr int64_t kMaxPartCount = 10'000;
constexpr int64_t kMaxObjectBytes = int64_t{5} << 40;
constexpr size_t kMaxKeyBytes = 1024;

int64_t ParseSize(std::string_view text) {
  int64_t value = -1;
  if (std::from_chars(text.begin(), text.end(), value).ptr != text.end() || value < 0) {
    throw Error("a size is missing or is no number");
  }
  return value;
}

// Servers differ in whether an ETag has its quotes.
std::string ParseEtag(std::string etag) {
  std::erase_if(etag, [](char character) { return character == '"' || character < ' '; });
  if (etag.empty()) throw Error("it has no ETag");
  return etag;
}

// The inverse of a listing's `encoding-type=url`.
std::string DecodeUrlText(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    uint8_t code = text[index] == '+' ? ' ' : text[index];
    if (code == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), code, 16).ptr != digits.begin() + 2) {
        throw Error("a key is not URL-encoded");
      }
      index += 2;
    }
    decoded += static_cast<char>(code);
  }
  return decoded;
}

bool IsTruncated(const XmlElement& page) {
  const std::string text = page.GetChildText("IsTruncated");
  if (text != "true" && text != "false") throw Error("IsTruncated is neither true nor false");
  return text == "true";
}

class S3StoreImplementation final : public S3Store {
 public:
  explicit S3StoreImplementation(const S3Url& location)
      : bucket_(location.bucket),
        prefix_(location.key.empty() || location.key.ends_with('/') ? location.key
                                                                    : location.key + "/"),
        client_(bucket_) {}

  void PutObject(const std::string& key, int64_t size_bytes, const ObjectSource& source) override {
    const int64_t part_size_bytes = ChoosePartSize(size_bytes);
    Bytes part;
    const auto read_part = [&](int64_t offset) -> ByteSpan {
      part.resize(std::min(part_size_bytes, size_bytes - offset));
      for (int64_t start = 0; start < std::ssize(part); start += kMaxSourceRangeBytes) {
        const int64_t range_bytes = std::min(kMaxSourceRangeBytes, std::ssize(part) - start);
        source(offset + start, std::span(part).subspan(start, range_bytes));
      }
      return part;
    };
    if (size_bytes <= part_size_bytes) {
      UploadBytes(key, {}, read_part(0));
      return;
    }
    const std::string upload_id = StartUpload(key);
    try {
      std::vector<UploadedPart> parts;
      for (int64_t offset = 0; offset < size_bytes; offset += part_size_bytes) {
        parts.push_back(UploadBytes(
            key, {{"partNumber", std::to_string(parts.size() + 1)}, {"uploadId", upload_id}},
            read_part(offset)));
      }
      CompleteUpload(key, upload_id, parts);
    } catch (...) {
      TryAbortUpload(key, upload_id);
      throw;
    }
  }

  void ReadObjectVersion(const std::string& key, const std::string& version, int64_t offset,
                         std::span<uint8_t> buffer) override {
    const int64_t end_offset = offset + std::ssize(buffer);
    const std::optional<ObjectInfo> object =
        buffer.empty() ? FindObject(key) : ReadRange(key, offset, buffer);
    if (!object) throw ObjectMismatchError("cannot read {}: it does not exist", FormatUrl(key));
    if (!version.empty() && object->version != version) {
      throw ObjectMismatchError("cannot read {}: it has changed", FormatUrl(key));
    }
    if (object->size_bytes < end_offset) {
      throw ObjectMismatchError("cannot read {}: it has {} bytes, expected at least {}",
                                FormatUrl(key), object->size_bytes, end_offset);
    }
  }

  // The response to HEAD has no body, and so does not tell a missing bucket from a missing key.
  std::optional<ObjectInfo> FindObject(const std::string& key) override {
    uint8_t first_byte = 0;
    return ReadRange(key, 0, std::span(&first_byte, 1));
  }

  std::vector<ObjectInfo> ListObjects(const std::string& prefix) override {
    return ListKeys(prefix, {}).objects;
  }

  DirectoryListing ListDirectory(const std::string& prefix) override {
    return ListKeys(prefix, {{"delimiter", "/"}});
  }

  void DeleteObject(const std::string& key) override {
    client_.SendRequest(
        {.method = "DELETE", .key = GetFullKey(key), .expected_errors = {"NoSuchKey"}},
        "delete " + FormatUrl(key));
  }

  void AbortUploads(const std::string& prefix, std::chrono::seconds min_age) override {
    S3Request request{.method = "GET",
                      .query = {{"uploads", ""}, {"prefix", prefix_ + prefix}},
                      .root_name = "ListMultipartUploadsResult"};
    while (true) {
      const auto [http, page, error_code] =
          client_.SendRequest(request, "list the uploads in " + FormatUrl(prefix));
      const std::time_t now = FindServerTime(http).value_or(std::time(nullptr));
      for (const XmlElement& upload : page.children) {
        const std::string full_key = upload.GetChildText("Key");
        if (upload.name != "Upload" || !full_key.starts_with(prefix_ + prefix)) continue;
        const std::time_t start_time =
            ParseUtcTime(upload.GetChildText("Initiated"), "%Y-%m-%dT%H:%M:%S").value_or(now);
        if (std::max<int64_t>(0, now - start_time) < min_age.count()) continue;
        AbortUpload(full_key.substr(prefix_.size()), upload.GetChildText("UploadId"));
      }
      const auto previous_query = request.query;
      request.query["key-marker"] = page.GetChildText("NextKeyMarker");
      request.query["upload-id-marker"] = page.GetChildText("NextUploadIdMarker");
      if (page.GetChildText("IsTruncated") != "true" || request.query == previous_query) return;
    }
  }

  void CancelRequests() override { client_.CancelRequests(); }
  bool UsesTls() const override { return client_.UsesTls(); }

 private:
  using Query = std::map<std::string, std::string>;

  struct UploadedPart {
    std::string etag;
    std::string md5;
  };

  std::string FormatUrl(const std::string& key) const {
    return fmt::format("{}{}/{}{}", kS3Scheme, bucket_, prefix_, key);
  }

  std::string GetFullKey(const std::string& key) const {
    FARPIPE_CHECK(!key.empty());  // The request would address the bucket.
    if (prefix_.size() + key.size() > kMaxKeyBytes) {
      throw Error("the key of {} has {} bytes, but S3 allows {}", FormatUrl(key),
                  prefix_.size() + key.size(), kMaxKeyBytes);
    }
    return prefix_ + key;
  }

  // Returns the object's size and version, after filling as much of `buffer` as the object has.
  std::optional<ObjectInfo> ReadRange(const std::string& key, int64_t offset,
                                      std::span<uint8_t> buffer) {
    ObjectInfo object{key};
    const auto parse_range = [&](const S3Response& response) {
      const HttpResponse& http = response.http;
      object.version = ParseEtag(http.GetHeader("etag"));
      if (http.status == 200) {  // The server has sent the whole object.
        object.size_bytes = std::ssize(http.body);
        const std::string_view body = http.body;
        body.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(),
                  std::min(offset, object.size_bytes));
        return;
      }
      const std::string range = http.GetHeader("content-range");
      object.size_bytes = ParseSize(range.substr(range.find('/') + 1));
      const int64_t end_offset = std::min(offset + std::ssize(buffer), object.size_bytes);
      if (!range.starts_with(fmt::format("bytes {}-{}/", offset, end_offset - 1)) ||
          std::cmp_not_equal(http.range_size_bytes, end_offset - offset)) {
        throw Error("it has another range than the requested one");
      }
    };
    const std::string range = fmt::format("bytes={}-{}", offset, offset + std::ssize(buffer) - 1);
    const S3Response response =
        client_.SendRequest({.method = "GET",
                             .key = GetFullKey(key),
                             .headers = {{"range", range}},
                             .range_output = buffer,
                             .expected_errors = {"NoSuchKey", "InvalidRange"},
                             .parse_response = parse_range},
                            "read " + FormatUrl(key));
    if (response.error_code.empty()) return object;
    if (response.error_code == "NoSuchKey") return std::nullopt;
    // The object ends at or before `offset`.
    for (ObjectInfo& listed : ListDirectory(key).objects) {
      if (listed.key != key) continue;
      if (listed.size_bytes <= offset) return std::move(listed);
      throw ObjectMismatchError("cannot read {}: it has changed", FormatUrl(key));
    }
    return std::nullopt;
  }

  DirectoryListing ParsePage(const XmlElement& page, const std::string& prefix) const {
    const bool is_encoded = page.GetChildText("EncodingType") == "url";
    const auto get_key = [&](const XmlElement& entry, const char* name) {
      const std::string text = entry.GetChildText(name);
      const std::string full_key = is_encoded ? DecodeUrlText(text) : text;
      if (!full_key.starts_with(prefix_ + prefix)) throw Error("a key lacks the requested prefix");
      return full_key.substr(prefix_.size());
    };
    DirectoryListing listing;
    for (const XmlElement& entry : page.children) {
      if (entry.name == "CommonPrefixes")
        listing.subdirectories.push_back(get_key(entry, "Prefix"));
      if (entry.name != "Contents") continue;
      std::string key = get_key(entry, "Key");
      if (key.empty() || key.ends_with('/')) continue;  // A console's marker of a directory.
      listing.objects.push_back({std::move(key), ParseSize(entry.GetChildText("Size")),
                                 ParseEtag(entry.GetChildText("ETag"))});
    }
    return listing;
  }

  DirectoryListing ListKeys(const std::string& prefix, Query query) {
    query.insert({{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", prefix_ + prefix}});
    DirectoryListing listing;
    std::string token;
    const auto append_page = [&](const S3Response& response) {
      DirectoryListing page = ParsePage(response.document, prefix);
      const bool is_truncated = IsTruncated(response.document);
      const std::string next_token =
          is_truncated ? response.document.GetChildText("NextContinuationToken") : "";
      if (is_truncated && (next_token.empty() || next_token == token)) {
        throw Error("it is truncated, but has no new continuation token");
      }
      token = next_token;
      std::ranges::move(page.objects, std::back_inserter(listing.objects));
      std::ranges::move(page.subdirectories, std::back_inserter(listing.subdirectories));
    };
    do {
      if (!token.empty()) query["continuation-token"] = token;
      client_.SendRequest({.method = "GET",
                           .query = query,
                           .root_name = "ListBucketResult",
                           .parse_response = append_page},
                          "list " + FormatUrl(prefix));
    } while (!token.empty());
    // Not every server sorts across directories.
    std::sort(listing.objects.begin(), listing.objects.end(),
              [](const ObjectInfo& left, const ObjectInfo& right) { return left.key < right.key; });
    std::sort(listing.subdirectories.begin(), listing.subdirectories.end());
    return listing;
  }

  UploadedPart UploadBytes(const std::string& key, Query query, ByteSpan bytes) {
    UploadedPart part{.md5 = ComputeMd5(bytes)};
    client_.SendRequest({.method = "PUT",
                         .key = GetFullKey(key),
                         .query = std::move(query),
                         .headers = {{"content-md5", EncodeBase64(part.md5)}},
                         .body = bytes,
                         .parse_response =
                             [&](const S3Response& response) {
                               part.etag = ParseEtag(response.http.GetHeader("etag"));
                             }},
                        "write " + FormatUrl(key));
    return part;
  }

  std::string StartUpload(const std::string& key) {
    const auto check_upload_id = [](const S3Response& response) {
      if (response.document.GetChildText("UploadId").empty()) throw Error("it has no UploadId");
    };
    return client_
        .SendRequest({.method = "POST",
                      .key = GetFullKey(key),
                      .query = {{"uploads", ""}},
                      .root_name = "InitiateMultipartUploadResult",
                      .parse_response = check_upload_id},
                     "write " + FormatUrl(key))
        .document.GetChildText("UploadId");
  }

  void CompleteUpload(const std::string& key, const std::string& upload_id,
                      const std::vector<UploadedPart>& parts) {
    std::string body =
        R"(<CompleteMultipartUpload xmlns="http://s3.amazonaws.com/doc/2006-03-01/">)";
    std::string part_md5s;
    for (size_t index = 0; index < parts.size(); ++index) {
      body += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>\"{}\"</ETag></Part>", index + 1,
                          EscapeXmlText(parts[index].etag));
      part_md5s += parts[index].md5;
    }
    body += "</CompleteMultipartUpload>";
    const S3Response response =
        client_.SendRequest({.method = "POST",
                             .key = GetFullKey(key),
                             .query = {{"uploadId", upload_id}},
                             .headers = {{"content-type", "application/xml"}},
                             .body = AsBytes(body),
                             .root_name = "CompleteMultipartUploadResult",
                             .expected_errors = {"NoSuchUpload"}},
                            "write " + FormatUrl(key));
    if (response.error_code.empty()) return;
    // An attempt whose response was lost may have completed the upload.
    const std::string expected_etag =
        fmt::format("{}-{}", EncodeHex(ComputeMd5(AsBytes(part_md5s))), parts.size());
    if (FindObject(key).value_or(ObjectInfo()).version != expected_etag) {
      throw StoreUnavailableError("cannot write {}: its upload was aborted", FormatUrl(key));
    }
  }

  void AbortUpload(const std::string& key, const std::string& upload_id) {
    if (upload_id.empty()) return;  // The request would delete the object.
    client_.SendRequest({.method = "DELETE",
                         .key = GetFullKey(key),
                         .query = {{"uploadId", upload_id}},
                         .expected_errors = {"NoSuchUpload"},
                         .is_cleanup = true},
                        "abort an upload of " + FormatUrl(key));
  }

  void TryAbortUpload(const std::string& key, const std::string& upload_id) try {
    AbortUpload(key, upload_id);
  } catch (const Error&) {
    return;  // The caller reports the first error, and a later AbortUploads frees the parts.
  }

  const std::string bucket_;
  const std::string prefix_;  // Empty, or ends with '/'.
  S3Client client_;
};

}  // namespace

int64_t ChoosePartSize(int64_t object_size_bytes) {
  if (object_size_bytes > kMaxObjectBytes) {
    throw Error("an object has {} bytes, but S3 allows {}", object_size_bytes, kMaxObjectBytes);
  }
  return std::max(kMinPartBytes, (object_size_bytes + kMaxPartCount - 1) / kMaxPartCount);
}

std::unique_ptr<S3Store> OpenS3Store(const S3Url& location) {
  return std::make_unique<S3StoreImplementation>(location);
}

}  // namespace farpipe
