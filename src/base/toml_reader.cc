#include "base/toml_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <optional>
#include <set>
#include <system_error>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "base/toml_library.h"
#include "base/units.h"

namespace cutover {

struct TomlState {
  struct Table {
    const toml::table* node;
    // Empty for the root, and otherwise such as "guests[0].".
    std::string prefix;
    uint32_t line;
    std::set<std::string, std::less<>> known_keys;
  };

  std::string file_name;
  toml::table root;
  toml::table empty;
  std::vector<Table> tables;
  absl::Status first_error;

  size_t AddTable(const toml::table* node, std::string prefix, uint32_t line) {
    const auto found = std::ranges::find(tables, prefix, &Table::prefix);
    if (found != tables.end()) return static_cast<size_t>(found - tables.begin());
    tables.push_back({node, std::move(prefix), line, {}});
    return tables.size() - 1;
  }

  uint32_t GetLine(size_t index, std::string_view key) const {
    const Table& table = tables[index];
    const auto found = table.node->find(key);
    return found != table.node->end() ? found->first.source().begin.line : table.line;
  }

  // Also marks the key as known.
  const toml::node* FindValue(size_t index, std::string_view key) {
    tables[index].known_keys.emplace(key);
    return tables[index].node->get(key);
  }
};

namespace {

constexpr size_t kMaxQuotedBytes = 80;

std::string EscapeText(std::string_view text) {
  return absl::Utf8SafeCEscape(std::string(text.substr(0, kMaxQuotedBytes)));
}

// The start of a line, which shows the key of a syntax error.
std::string GetLineText(std::string_view text, uint32_t line) {
  for (; line > 1; --line) text.remove_prefix(text.find('\n') + 1);
  std::string line_text(text.substr(0, std::min(text.find_first_of("\r\n"), kMaxQuotedBytes)));
  std::ranges::replace_if(line_text, absl::ascii_iscntrl, ' ');
  return line_text;
}

std::string DescribeValue(const toml::node& node) {
  if (node.is_string()) return fmt::format("\"{}\"", EscapeText(node.as_string()->get()));
  if (node.is_integer()) return std::to_string(node.as_integer()->get());
  if (node.is_floating_point()) return fmt::format("{}", node.as_floating_point()->get());
  if (node.is_boolean()) return node.as_boolean()->get() ? "true" : "false";
  if (node.is_array()) return "an array";
  return node.is_table() ? "a table" : "a date or time";
}

std::string DescribeMismatch(std::string_view expected, const toml::node& actual) {
  return fmt::format("expected {}, found {}", expected, DescribeValue(actual));
}

// Accepts 5e4 and 40.0 too.
std::optional<int64_t> ToInteger(const toml::node& node, int64_t min, int64_t max) {
  std::optional<int64_t> value = node.value_exact<int64_t>();
  const double real = node.value_exact<double>().value_or(0.5);
  if (std::abs(real) < 0x1p53 && real == std::trunc(real)) value = static_cast<int64_t>(real);
  return value && *value >= min && *value <= max ? value : std::nullopt;
}

using QuantityParser = absl::StatusOr<uint64_t> (*)(std::string_view);
using QuantityFormatter = std::string (*)(uint64_t);

// `number_unit` is the unit of a value that is a number and not a string.
absl::StatusOr<uint64_t> ToQuantity(const toml::node& node, QuantityParser parse,
                                    std::string_view number_unit) {
  if (node.is_string()) return parse(node.as_string()->get());
  if (node.is_number()) return parse(fmt::format("{}{}", DescribeValue(node), number_unit));
  return absl::InvalidArgumentError(DescribeMismatch("a string with a unit", node));
}

std::optional<uint64_t> CheckQuantity(const TomlTable& table, std::string_view key,
                                      const absl::StatusOr<uint64_t>& value, uint64_t min,
                                      uint64_t max, QuantityFormatter format) {
  if (!value.ok()) {
    table.Reject(key, std::string(value.status().message()));
  } else if (*value < min || *value > max) {
    table.Reject(key, fmt::format("{} is outside the range {} to {}", format(*value), format(min),
                                  format(max)));
  } else {
    return *value;
  }
  return {};
}

absl::StatusOr<uint64_t> ParseNanoseconds(std::string_view text) {
  const absl::StatusOr<Duration> duration = ParseDuration(text);
  if (!duration.ok()) return duration.status();
  return duration->count();
}

std::string FormatNanoseconds(uint64_t count) { return FormatDuration(Duration(count)); }

}  // namespace

bool TomlTable::Contains(std::string_view key) const {
  return state_->tables[index_].node->contains(key);
}

bool TomlTable::ContainsTable(std::string_view key) const {
  return (*state_->tables[index_].node)[key].is_table();
}

std::vector<std::string> TomlTable::GetKeys() const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : *state_->tables[index_].node) keys.emplace_back(key.str());
  return keys;
}

std::string TomlTable::GetLocation(std::string_view key) const {
  return fmt::format("{}:{}: {}{}", state_->file_name, state_->GetLine(index_, key),
                     state_->tables[index_].prefix, EscapeText(key));
}

void TomlTable::Require(std::string_view key) const {
  if (!Contains(key)) Reject(key, "this key is required");
}

void TomlTable::Reject(std::string_view key, std::string_view reason) const {
  if (!state_->first_error.ok()) return;
  state_->first_error = absl::InvalidArgumentError(fmt::format("{}: {}", GetLocation(key), reason));
}

void TomlTable::ReadBool(std::string_view key, bool& value) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return Reject(key, DescribeMismatch("true or false", *node));
  value = node->as_boolean()->get();
}

void TomlTable::ReadString(std::string_view key, std::string& value) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return;
  if (!node->is_string()) return Reject(key, DescribeMismatch("a string", *node));
  value = node->as_string()->get();
}

void TomlTable::ReadScalarAsString(std::string_view key, std::string& value) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr || !(node->is_number() || node->is_boolean())) return ReadString(key, value);
  value = DescribeValue(*node);
}

void TomlTable::ReadStrings(std::string_view key, std::vector<std::string>& values) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return;
  if (!node->is_array()) return Reject(key, DescribeMismatch("an array of strings", *node));
  std::vector<std::string> strings;
  for (const toml::node& element : *node->as_array()) {
    if (!element.is_string()) return Reject(key, DescribeMismatch("strings", element));
    strings.push_back(element.as_string()->get());
  }
  values = std::move(strings);
}

void TomlTable::ReadNumber(std::string_view key, double& value, double min, double max) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return;
  const std::optional<double> number = node->is_number() ? node->value<double>() : std::nullopt;
  if (number && *number >= min && *number <= max) {
    value = *number;
  } else {
    Reject(key, DescribeMismatch(fmt::format("a number from {} to {}", min, max), *node));
  }
}

void TomlTable::ReadIntegers(std::string_view key, std::vector<uint32_t>& values, uint32_t min,
                             uint32_t max) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return;
  if (!node->is_array()) return Reject(key, DescribeMismatch("an array of integers", *node));
  std::vector<uint32_t> integers;
  for (const toml::node& element : *node->as_array()) {
    const std::optional<int64_t> integer = ToInteger(element, min, max);
    if (!integer) {
      return Reject(key,
                    DescribeMismatch(fmt::format("integers from {} to {}", min, max), element));
    }
    integers.push_back(static_cast<uint32_t>(*integer));
  }
  values = std::move(integers);
}

int64_t TomlTable::GetInteger(std::string_view key, int64_t fallback, int64_t min,
                              int64_t max) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return fallback;
  if (const std::optional<int64_t> value = ToInteger(*node, min, max)) return *value;
  Reject(key, DescribeMismatch(fmt::format("an integer from {} to {}", min, max), *node));
  return fallback;
}

void TomlTable::ReadSize(std::string_view key, uint64_t& size_bytes, uint64_t min,
                         uint64_t max) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return;
  size_bytes = CheckQuantity(*this, key, ToQuantity(*node, ParseSize, ""), min, max, FormatSize)
                   .value_or(size_bytes);
}

void TomlTable::ReadRate(std::string_view key, uint64_t& bytes_per_second, uint64_t max) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return;
  bytes_per_second =
      CheckQuantity(*this, key, ToQuantity(*node, ParseRate, "B/s"), 0, max, FormatRate)
          .value_or(bytes_per_second);
}

void TomlTable::ReadBandwidthLimit(std::string_view key, uint64_t& bytes_per_second) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return;
  bytes_per_second =
      CheckQuantity(*this, key, ToQuantity(*node, ParseBandwidthLimit, "B/s"), 0, kTiB, FormatRate)
          .value_or(bytes_per_second);
}

void TomlTable::ReadDuration(std::string_view key, Duration& value, Duration min,
                             Duration max) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return;
  const std::optional<uint64_t> count =
      CheckQuantity(*this, key, ToQuantity(*node, ParseNanoseconds, ""), min.count(), max.count(),
                    FormatNanoseconds);
  if (count) value = Duration(*count);
}

size_t TomlTable::GetChoiceIndex(std::string_view key, size_t fallback,
                                 const std::vector<std::string_view>& names) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr) return fallback;
  const auto found = std::ranges::find(names, absl::AsciiStrToLower(node->value_or(std::string())));
  if (found != names.end()) return static_cast<size_t>(found - names.begin());
  Reject(key, DescribeMismatch(fmt::format("one of \"{}\"", fmt::join(names, "\", \"")), *node));
  return fallback;
}

TomlTable TomlTable::ReadTable(std::string_view key) const {
  const toml::node* node = state_->FindValue(index_, key);
  const toml::table* table = node != nullptr ? node->as_table() : nullptr;
  if (node != nullptr && table == nullptr) Reject(key, DescribeMismatch("a table", *node));
  return {*state_,
          state_->AddTable(table != nullptr ? table : &state_->empty,
                           fmt::format("{}{}.", state_->tables[index_].prefix, EscapeText(key)),
                           state_->GetLine(index_, key))};
}

std::vector<TomlTable> TomlTable::ReadTables(std::string_view key, size_t max_count) const {
  const toml::node* node = state_->FindValue(index_, key);
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) return {};
  if (!node->is_array_of_tables()) {
    Reject(key, DescribeMismatch(fmt::format("[[{}]] tables", key), *node));
    return {};
  }
  const toml::array& array = *node->as_array();
  if (array.size() > max_count) {
    Reject(key, fmt::format("expected at most {} tables, found {}", max_count, array.size()));
    return {};
  }
  std::vector<TomlTable> tables;
  for (const toml::node& element : array) {
    std::string prefix =
        fmt::format("{}{}[{}].", state_->tables[index_].prefix, key, tables.size());
    tables.push_back({*state_, state_->AddTable(element.as_table(), std::move(prefix),
                                                element.source().begin.line)});
  }
  return tables;
}

absl::StatusOr<TomlDocument> TomlDocument::Parse(std::string_view text,
                                                 std::string_view file_name) {
  if (text.size() > kMaxTomlBytes) {
    return absl::InvalidArgumentError(
        fmt::format("{}: the file is larger than {}", file_name, FormatSize(kMaxTomlBytes)));
  }
  if (std::ranges::count(text, '.') > kMaxTomlPeriods) {
    return absl::InvalidArgumentError(
        fmt::format("{}: the file has more than {} periods", file_name, kMaxTomlPeriods));
  }
  toml::parse_result result = toml::parse(text);
  if (!result) {
    const uint32_t line = result.error().source().begin.line;
    return absl::InvalidArgumentError(fmt::format("{}:{}: {}, in the line: {}", file_name, line,
                                                  result.error().description(),
                                                  GetLineText(text, line)));
  }
  auto state = std::make_shared<TomlState>();
  state->file_name = file_name;
  state->root = std::move(result).table();
  state->AddTable(&state->root, "", 1);
  return TomlDocument(std::move(state));
}

absl::StatusOr<TomlDocument> TomlDocument::Load(const std::string& path) {
  const absl::StatusOr<std::string> text = ReadTomlFile(path);
  if (!text.ok()) return text.status();
  return Parse(*text, path);
}

absl::Status TomlDocument::Finish() const {
  for (size_t index = 0; index < state_->tables.size(); ++index) {
    const TomlTable table(*state_, index);
    const auto& known_keys = state_->tables[index].known_keys;
    for (const std::string& key : table.GetKeys()) {
      if (known_keys.contains(key)) continue;
      return absl::InvalidArgumentError(fmt::format("{}: unknown key; expected one of {}",
                                                    table.GetLocation(key),
                                                    fmt::join(known_keys, ", ")));
    }
  }
  return state_->first_error;
}

absl::StatusOr<std::string> ReadTomlFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxTomlBytes + 1, '\0');
  file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!file.is_open() || file.bad()) {
    return absl::InvalidArgumentError(
        fmt::format("{}: cannot read the file: {}", path, std::generic_category().message(errno)));
  }
  text.resize(static_cast<size_t>(file.gcount()));
  return text;
}

}  // namespace cutover
