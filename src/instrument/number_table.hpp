#pragma once

#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace halvard {

/// Reads a text table of numbers as spreadsheets and scripts save it: cut by commas, semicolons,
/// tabs or spaces, with or without quotes, titles, comments, empty rows and decimal commas.
/// Every failure is an `Error` that names the file and the line.
class NumberTable {
 public:
  /// The headings a column may have, in lower case and without punctuation. The first is shown.
  using Names = std::vector<std::string_view>;

  /// Skips to the first row that has the heading `key`.
  NumberTable(std::filesystem::path path, const Names& key);

  /// Throws if the heading appears twice, or states a unit in brackets that is not in `units`.
  std::optional<size_t> column(const Names& names, const Names& units = {}) const;
  /// Moves to the next row that is not empty. Returns false at the end.
  bool next_row();
  double number(size_t column);
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  bool next_line();
  void split();
  void note_decimal_mark(std::string_view cell);

  std::filesystem::path path_;
  std::ifstream file_;
  size_t line_number_ = 0;
  std::string line_;
  char separator_ = ',';
  std::vector<std::string> headings_;
  std::vector<std::string_view> cells_;
  char decimal_mark_ = 0;
  bool decimal_mark_is_certain_ = false;
  /// The first number such as 1,500, and its line.
  std::string doubtful_;
  size_t doubtful_line_ = 0;
};

}  // namespace halvard
