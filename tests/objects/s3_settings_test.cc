#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>

#include "objects/aws_settings.h"
#include "objects/s3_signature.h"
#include "objects/s3_store.h"
#include "objects/xml_element.h"
#include "support/expect_error.h"
#include "support/temporary_directory.h"

namespace farpipe {
namespace {

using ::testing::EndsWith;
using ::testing::FieldsAre;
using ::testing::HasSubstr;
using ::testing::Not;

// No test of this file sends a request.
class AwsSettingsTest : public ::testing::Test {
 protected:
  AwsSettingsTest() {
    std::vector<std::string> names;
    for (char** entry = environ; *entry != nullptr; ++entry) {
      const std::string_view text = *entry;
      if (text.starts_with("AWS_")) names.emplace_back(text.substr(0, text.find('=')));
    }
    for (const std::string& name : names) unsetenv(name.c_str());
    setenv("HOME", home_.path().c_str(), 1);
    create_directory(home_.path() / ".aws");
  }

  void WriteSharedFile(const char* name, const std::string& text) {
    std::ofstream(home_.path() / ".aws" / name) << text;
  }

  TemporaryDirectory home_;
};

TEST_F(AwsSettingsTest, ReadsTheFileAsEditorsAndShellsSaveIt) {
  const std::string plain = "[default]\naws_access_key_id = ID\naws_secret_access_key = a/b+c=";
  std::string utf16 = "\xFF\xFE";
  for (const char character : plain) utf16 += {character, '\0'};
  const std::string windows =
      "\xEF\xBB\xBF[default]\r\naws_access_key_id=ID\r\naws_secret_access_key=a/b+c=\r\n";
  const std::string commented =
      "# c\n[other]\naws_access_key_id = X\n [ default ] ; c\n  AWS_ACCESS_KEY_ID : ID # c\n"
      "\taws_secret_access_key = \"a/b+c=\"  \n;aws_session_token = old\n";
  const std::string quoted =
      "[profile default]\naws_session_token =\naws_access_key_id = 'ID'\n"
      "aws_secret_access_key = a/b+c=\n";
  for (const std::string& text : {plain, utf16, windows, commented, quoted}) {
    WriteSharedFile("credentials", text);
    EXPECT_THAT(ReadAwsSettings().credentials, FieldsAre("ID", "a/b+c=", "", HasSubstr("default")))
        << text;
  }
}

TEST_F(AwsSettingsTest, PrefersVariablesToTheSelectedProfile) {
  const std::string token(2000, 't');
  WriteSharedFile("credentials",
                  "[default]\naws_access_key_id=D\naws_secret_access_key=d\n"
                  "[work]\naws_access_key_id=W\naws_secret_access_key=w\naws_session_token=" +
                      token);
  WriteSharedFile("config",
                  "[profile work]\ns3 =\n  endpoint_url = http://127.0.0.1:1/\nregion = auto\n");
  setenv("AWS_PROFILE", "work", 1);
  EXPECT_EQ(ReadAwsSettings().credentials.session_token, token);
  EXPECT_EQ(ReadAwsSettings().region, "auto");
  EXPECT_EQ(ReadAwsSettings().endpoint_url, "http://127.0.0.1:1");
  setenv("AWS_ACCESS_KEY_ID", "V\r", 1);
  setenv("AWS_SECRET_ACCESS_KEY", "v", 1);
  setenv("AWS_DEFAULT_REGION", "eu-west-1", 1);
  setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:2", 1);
  EXPECT_THAT(ReadAwsSettings().credentials, FieldsAre("V", "v", "", HasSubstr("AWS_")));
  EXPECT_EQ(ReadAwsSettings().region, "eu-west-1");
  EXPECT_EQ(ReadAwsSettings().endpoint_url, "http://127.0.0.1:2");
}

TEST_F(AwsSettingsTest, ReadsTheEndpointOfAServicesSection) {
  WriteSharedFile(
      "config",
      "[default]\nservices = own\n[services own]\nsts =\n  endpoint_url = http://other\n"
      "s3 =\n  endpoint_url = http://127.0.0.1:3\n");
  EXPECT_EQ(ReadAwsSettings().endpoint_url, "http://127.0.0.1:3");
  EXPECT_EQ(ReadAwsSettings().credentials.access_key_id, "");
}

TEST_F(AwsSettingsTest, NamesInvalidSettingsWithoutTheirSecrets) {
  const auto expect_refusal = [](const char* name, const char* value, const char* text) {
    setenv(name, value, 1);
    EXPECT_THAT(ReadAwsSettings, ::testing::ThrowsMessage<Error>(
                                     ::testing::AllOf(HasSubstr(text), Not(HasSubstr("SECRET-")))));
    unsetenv(name);
  };
  expect_refusal("AWS_SECRET_ACCESS_KEY", "SECRET-1", "only one of");
  expect_refusal("AWS_ENDPOINT_URL", "http://id:SECRET-2@127.0.0.1", "without credentials");
  expect_refusal("AWS_ENDPOINT_URL", "127.0.0.1:9000", "must start with");
  expect_refusal("AWS_REGION", "a/b", "AWS_REGION");
  expect_refusal("AWS_PROFILE", "absent", "'absent'");
  expect_refusal("AWS_MAX_ATTEMPTS", "0", "positive integer");
  WriteSharedFile("config", "[profile role]\nrole_arn = x\n");
  expect_refusal("AWS_PROFILE", "role", "role_arn");
}

TEST(BucketAddressTest, ComputesTheHostAndThePath) {
  EXPECT_THAT(GetBucketAddress("", "eu-west-1", "data"),
              FieldsAre("https", "data.s3.eu-west-1.amazonaws.com", ""));
  EXPECT_THAT(GetBucketAddress("", "cn-north-1", "a.b"),
              FieldsAre("https", "s3.cn-north-1.amazonaws.com.cn", "/a.b"));
  EXPECT_THAT(GetBucketAddress("http://[::1]:9000/s3", "auto", "data"),
              FieldsAre("http", "[::1]:9000", "/s3/data"));
}

TEST(S3UrlTest, RefusesCredentialsAndAmbiguousKeys) {
  EXPECT_THAT(ParseS3Url("x", "s3://bucket"), FieldsAre("bucket", ""));
  EXPECT_THAT(ParseS3Url("x", "s3://bucket/a b/*.bin"), FieldsAre("bucket", "a b/*.bin"));
  EXPECT_THAT(ParseS3Url("x", "s3://bucket/a/"), FieldsAre("bucket", "a/"));
  for (const char* url : {"s3://", "s3:///key", "s3://id:SECRET/x@bucket/key", "s3://host:9000/b",
                          "s3://bucket//key", "s3://bucket/a/../b", "s3://bucket/."}) {
    EXPECT_THAT([&] { ParseS3Url("x", url); },
                ::testing::ThrowsMessage<Error>(Not(HasSubstr("SECRET"))))
        << url;
  }
}

// The example "GET Bucket (List Objects)" of S3's documentation of the signature.
TEST(S3SignatureTest, MatchesThePublishedExample) {
  std::map<std::string, std::string> headers = {
      {"host", "examplebucket.s3.amazonaws.com"},
      {"x-amz-content-sha256", "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"}};
  SignRequest(
      {"GET", "/", FormatQuery({{"prefix", "J"}, {"max-keys", "2"}}), "us-east-1", 1369353600},
      {"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}, headers);
  EXPECT_THAT(headers["authorization"],
              EndsWith("=34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
}

TEST(S3StoreTest, KeepsPartsWithinTheLimits) {
  for (const int64_t size_bytes : {int64_t{0}, int64_t{83'886'080'001}, int64_t{5} << 40}) {
    const int64_t part_size_bytes = ChoosePartSize(size_bytes);
    EXPECT_GE(part_size_bytes, 5 << 20);
    EXPECT_LE(part_size_bytes, int64_t{5} << 30);
    EXPECT_GE(part_size_bytes * 10'000, size_bytes);
  }
  EXPECT_ERROR(Error, ChoosePartSize((int64_t{5} << 40) + 1), "S3 allows");
}

TEST(XmlElementTest, ParsesOnlyCompleteDocuments) {
  EXPECT_EQ(ParseXml(" \n<?xml version=\"1.0\"?><A><B>&#34;&amp;</B></A>")
                .value_or(XmlElement())
                .GetChildText("B"),
            "\"&");
  std::string deep;
  for (int depth = 0; depth < 100; ++depth) deep.insert(0, "<A>").append("<B/></A>");
  for (const std::string& text : {std::string(), std::string("<A><B></B>"), deep}) {
    EXPECT_FALSE(ParseXml(text));
  }
}

}  // namespace
}  // namespace farpipe
