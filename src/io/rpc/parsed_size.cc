#include "rpc/parsed_size.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>
#include <grpcpp/support/proto_buffer_reader.h>

#include <optional>

namespace cutover {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

// A field of two bytes can become a string or a message, with its entry in a list.
constexpr uint64_t kObjectBytes = 128;
constexpr uint64_t kMaxBytesPerEncodedByte = kObjectBytes / 2;
// An unknown or repeated number, in a list that grows by doubling.
constexpr uint64_t kNumberBytes = 32;
constexpr uint64_t kMaxUnexaminedBytes = 256;

std::optional<uint64_t> EstimateFields(const Descriptor& type, CodedInputStream& input);

// NOLINTNEXTLINE(misc-no-recursion): the stream limits the depth.
std::optional<uint64_t> EstimateContents(const FieldDescriptor* field, CodedInputStream& input) {
  int length = 0;
  if (!input.ReadVarintSizeAsInt(&length)) return std::nullopt;
  if (field == nullptr || field->message_type() == nullptr) {
    if (!input.Skip(length)) return std::nullopt;
    return length * (field != nullptr && field->is_packable() ? kNumberBytes : 1);
  }
  const auto [outer_limit, remaining_depth] = input.IncrementRecursionDepthAndPushLimit(length);
  if (remaining_depth < 0) return std::nullopt;
  const std::optional<uint64_t> size_bytes = EstimateFields(*field->message_type(), input);
  return input.DecrementRecursionDepthAndPopLimit(outer_limit) ? size_bytes : std::nullopt;
}

// Nullopt if the input is malformed or has a group.
// NOLINTNEXTLINE(misc-no-recursion): the stream limits the depth.
std::optional<uint64_t> EstimateFields(const Descriptor& type, CodedInputStream& input) {
  uint64_t size_bytes = 0;
  while (const uint32_t tag = input.ReadTag()) {
    const FieldDescriptor* field = type.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
    const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
    if (wire_type == WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      const std::optional<uint64_t> content_bytes = EstimateContents(field, input);
      if (!content_bytes) return std::nullopt;
      size_bytes += kObjectBytes + *content_bytes;
    } else if (wire_type != WireFormatLite::WIRETYPE_START_GROUP &&
               WireFormatLite::SkipField(&input, tag)) {
      // A known field with the wrong wire type is stored as an unknown one.
      size_bytes += kNumberBytes;
    } else {
      return std::nullopt;
    }
  }
  return input.ConsumedEntireMessage() ? std::optional(size_bytes) : std::nullopt;
}

}  // namespace

uint64_t EstimateParsedBytes(const Descriptor& type, grpc::ByteBuffer& bytes) {
  const uint64_t max_bytes = bytes.Length() * kMaxBytesPerEncodedByte;
  if (bytes.Length() <= kMaxUnexaminedBytes) return max_bytes;
  grpc::ProtoBufferReader reader(&bytes);
  CodedInputStream input(&reader);
  return EstimateFields(type, input).value_or(max_bytes);
}

}  // namespace cutover
