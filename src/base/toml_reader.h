#pragma once

#include <concepts>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "base/clock.h"

namespace cutover {

inline constexpr size_t kMaxTomlBytes = size_t{1} << 20;
inline constexpr size_t kMaxTomlDepth = 16;
// Each period may nest a table, and toml++ destroys tables recursively.
inline constexpr int kMaxTomlPeriods = 8192;

struct TomlState;

// A strict view of one table, valid while its TomlDocument lives.
//
// Each Read method leaves `value` unchanged if the key is absent, so a struct's initializers are
// the defaults. A wrong type or a value outside [min, max] also leaves it unchanged, and records an
// error that TomlDocument::Finish returns.
class TomlTable {
 public:
  bool Contains(std::string_view key) const;
  bool ContainsTable(std::string_view key) const;
  std::vector<std::string> GetKeys() const;

  // "FILE:LINE: KEY", with the line of the table if the key is absent.
  std::string GetLocation(std::string_view key) const;

  // Records an error if the key is absent.
  void Require(std::string_view key) const;

  // Records an error at the key's location.
  void Reject(std::string_view key, std::string_view reason) const;

  void ReadBool(std::string_view key, bool& value) const;
  void ReadString(std::string_view key, std::string& value) const;
  void ReadScalarAsString(std::string_view key, std::string& value) const;
  void ReadStrings(std::string_view key, std::vector<std::string>& values) const;
  void ReadNumber(std::string_view key, double& value, double min, double max) const;
  void ReadIntegers(std::string_view key, std::vector<uint32_t>& values, uint32_t min,
                    uint32_t max) const;

  template <std::integral Integer>
  void ReadInteger(std::string_view key, Integer& value, int64_t min, int64_t max) const {
    value = static_cast<Integer>(GetInteger(key, static_cast<int64_t>(value), min, max));
  }

  // These take the spellings of base/units.h. A size or a rate may also be a number of bytes.
  void ReadSize(std::string_view key, uint64_t& size_bytes, uint64_t min, uint64_t max) const;
  void ReadRate(std::string_view key, uint64_t& bytes_per_second, uint64_t max) const;
  void ReadBandwidthLimit(std::string_view key, uint64_t& bytes_per_second) const;
  void ReadDuration(std::string_view key, Duration& value, Duration min, Duration max) const;

  // `names` holds the name of each enumerator, indexed by its value, in lower case. The file may
  // use any case.
  template <typename Enum, typename Names>
  void ReadEnum(std::string_view key, Enum& value, const Names& names) const {
    value = static_cast<Enum>(
        GetChoiceIndex(key, static_cast<size_t>(value), {std::begin(names), std::end(names)}));
  }

  // An absent table is empty.
  TomlTable ReadTable(std::string_view key) const;
  std::vector<TomlTable> ReadTables(std::string_view key, size_t max_count) const;

 private:
  friend class TomlDocument;
  TomlTable(TomlState& state, size_t index) : state_(&state), index_(index) {}

  int64_t GetInteger(std::string_view key, int64_t fallback, int64_t min, int64_t max) const;
  size_t GetChoiceIndex(std::string_view key, size_t fallback,
                        const std::vector<std::string_view>& names) const;

  TomlState* state_;
  size_t index_;
};

// A parsed TOML file. Every error is InvalidArgument, in the form "FILE:LINE: KEY: reason". A byte
// order mark and CRLF line ends change nothing. Used by one thread.
class TomlDocument {
 public:
  static absl::StatusOr<TomlDocument> Parse(std::string_view text, std::string_view file_name);
  static absl::StatusOr<TomlDocument> Load(const std::string& path);

  TomlTable GetRoot() const { return {*state_, 0}; }

  // Call it after all reads. Fails on the first key that no Read method asked for, since a
  // misspelled key explains other errors, and otherwise with the first recorded error.
  absl::Status Finish() const;

 private:
  explicit TomlDocument(std::shared_ptr<TomlState> state) : state_(std::move(state)) {}

  std::shared_ptr<TomlState> state_;
};

// Stops reading one byte past kMaxTomlBytes, so that Parse refuses an endless file.
absl::StatusOr<std::string> ReadTomlFile(const std::string& path);

}  // namespace cutover
