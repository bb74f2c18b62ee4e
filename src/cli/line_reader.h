#pragma once

#include <absl/status/status.h>

#include <optional>
#include <string>
#include <string_view>

namespace cutover {

// Reads lines from a file descriptor, and can tell whether one is ready.
class LineReader {
 public:
  // Of a line above `max_line_bytes` it keeps only a part, which is also above that.
  LineReader(int descriptor, size_t max_line_bytes)
      : descriptor_(descriptor), max_line_bytes_(max_line_bytes) {}

  // The next line without its '\n', valid until the next call. Nothing at the end of the input, or
  // if `may_block` is false and no whole line is ready.
  std::optional<std::string_view> ReadLine(bool may_block);
  bool HasEnded() const { return is_input_closed_ && line_start_ == buffer_.size(); }
  // The error that ended the input, if any. A line that it cut short is dropped.
  const absl::Status& GetStatus() const { return status_; }

 private:
  // Returns false if it would block.
  bool FillBuffer(bool may_block);

  const int descriptor_;
  const size_t max_line_bytes_;
  std::string buffer_;
  size_t line_start_ = 0;
  // No '\n' lies between `line_start_` and this.
  size_t search_start_ = 0;
  bool is_input_closed_ = false;
  absl::Status status_;
};

}  // namespace cutover
