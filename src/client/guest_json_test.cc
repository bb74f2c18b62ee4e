#include "client/guest_json.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace cutover {
namespace {

using ::testing::HasSubstr;

std::string GetError(const std::string& line) {
  const absl::Status status = ParseGuestRequest(line).status();
  EXPECT_TRUE(absl::IsInvalidArgument(status)) << line.substr(0, 80);
  return std::string(status.message());
}

std::string CreateWrite(size_t digit_count) {
  return R"({"op": "write_memory", "address": 0, "hex": ")" + std::string(digit_count, 'a') + "\"}";
}

TEST(GuestJsonTest, ReadsEachKindOfField) {
  const v1::GuestCall grant =
      ParseGuestRequest(R"({"op": "grant", "remote": "disk", "page": 7, "writable": true})")
          .value();
  EXPECT_EQ(grant.ShortDebugString(), R"(operation: GRANT remote: "disk" page: 7 writable: true)");
  const v1::GuestCall write =
      ParseGuestRequest(R"({"hex": "00fF", "address": 18446744073709551615, "op": "write_memory"})")
          .value();
  EXPECT_EQ(write.address(), UINT64_MAX);
  EXPECT_EQ(write.data(), std::string("\0\xff", 2));
}

TEST(GuestJsonTest, IgnoresByteOrderMarkAndCarriageReturn) {
  EXPECT_TRUE(ParseGuestRequest("\xEF\xBB\xBF {\"op\": \"take_pending\"}\r").ok());
}

TEST(GuestJsonTest, RefusesLinesThatAreNotOneFlatObject) {
  EXPECT_THAT(GetError(""), HasSubstr("not valid JSON"));
  EXPECT_THAT(GetError("{} {}"), HasSubstr("not valid JSON"));
  EXPECT_THAT(GetError("{\"op\": \"\xff\"}"), HasSubstr("not valid JSON"));
  EXPECT_THAT(GetError(std::string("{\"op\": \"take_pending\"}\0x", 24)), HasSubstr("null byte"));
  EXPECT_THAT(GetError("7"), HasSubstr("one JSON object"));
  EXPECT_THAT(GetError(std::string(1'000'000, '[')), HasSubstr("no array"));
  EXPECT_THAT(GetError(R"({"op": {}})"), HasSubstr("no array or object"));
  EXPECT_THAT(GetError(R"({"op": "mask", "port": 1, "port": 2})"), HasSubstr("repeated"));
}

TEST(GuestJsonTest, NamesTheMissingOrUnknownField) {
  EXPECT_THAT(GetError("{}"), HasSubstr("\"op\" is missing"));
  EXPECT_THAT(GetError(R"({"op": "end_session"})"), HasSubstr("is not one of"));
  EXPECT_THAT(GetError(R"({"op": "bind", "remote": "disk"})"), HasSubstr("\"remote_port\""));
  EXPECT_THAT(GetError(R"({"op": "close", "port": 1, "sequence": 1})"), HasSubstr("\"sequence\""));
}

TEST(GuestJsonTest, RefusesValuesOfTheWrongTypeOrRange) {
  for (const std::string value : {"-1", "4294967296", "1.0", "1e30", "\"1\"", "true", "null"}) {
    EXPECT_THAT(GetError(R"({"op": "close", "port": )" + value + "}"), HasSubstr("port must be"));
  }
  EXPECT_THAT(GetError(R"({"op": "close", "port": 1e999})"), HasSubstr("too large"));
  EXPECT_THAT(GetError(R"({"op": "allocate_port", "remote": "a/b"})"), HasSubstr("a/b"));
  EXPECT_THAT(GetError(R"({"op": "grant", "remote": "a", "page": 0, "writable": 1})"),
              HasSubstr("writable"));
  EXPECT_THAT(GetError(R"({"op": "write_memory", "address": 0, "hex": "0x00"})"), HasSubstr("hex"));
  EXPECT_THAT(GetError(CreateWrite(3)), HasSubstr("pairs"));
}

TEST(GuestJsonTest, EnforcesTheSizeLimits) {
  EXPECT_TRUE(ParseGuestRequest(CreateWrite(2 * kMaxGuestDataBytes)).ok());
  EXPECT_THAT(GetError(CreateWrite(2 * kMaxGuestDataBytes + 2)), HasSubstr("limit"));
  EXPECT_THAT(GetError(CreateWrite(kMaxGuestLineBytes)), HasSubstr("longer than"));
  EXPECT_THAT(GetError(R"({"op": "read_memory", "address": 0, "length": 1048577})"),
              HasSubstr("length must be"));
}

// A trailing tab sends a line to the general parser.
TEST(GuestJsonTest, PlainNotifyIsParsedAsByTheGeneralParser) {
  for (const std::string prefix : {R"({"op":"notify","port":)", R"({"op": "notify", "port": )"}) {
    for (const char* suffix : {"1}", "0}", "01}", "-1}", "+1}", "4294967295}", "4294967296}",
                               "1.0}", "1e1}", "}", "1}}", "1 }", "1,}", R"(1,"port":2})"}) {
      const auto call = ParseGuestRequest(prefix + suffix);
      const auto expected_call = ParseGuestRequest(prefix + suffix + "\t");
      ASSERT_EQ(call.status(), expected_call.status()) << suffix;
      if (call.ok()) {
        EXPECT_EQ(call->DebugString(), expected_call->DebugString());
      }
    }
  }
}

TEST(GuestJsonTest, FormatsOnlyTheFieldsOfTheOperation) {
  v1::GuestReply reply;
  std::string output;
  AppendGuestReply(v1::GuestCall::NOTIFY, reply, output);
  AppendGuestReply(v1::GuestCall::TAKE_PENDING, reply, output);
  reply.set_error("read_only");
  reply.set_message("text");
  AppendGuestReply(v1::GuestCall::NOTIFY, reply, output);
  EXPECT_EQ(output, R"({"ok":true}
{"ok":true,"ports":[]}
{"ok":false,"error":"read_only","message":"text"}
)");
}

}  // namespace
}  // namespace cutover
