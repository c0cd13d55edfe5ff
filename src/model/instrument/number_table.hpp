#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace halvard {

/// Version 1 let short rows pass, took a unit between spaces for a heading and every point for a
/// decimal mark, and passed over the columns that it did not apply. Data was recorded that way.
enum class TableRules : uint8_t { kVersion1, kCurrent };

/// Reads a text table of numbers as spreadsheets and scripts save it: cut by commas, semicolons,
/// tabs or spaces, with or without quotes, titles, comments, empty rows and decimal commas.
/// Every failure is an `Error` that names the file and the line.
class NumberTable {
 public:
  /// The headings a column may have, in lower case and without punctuation. The first is shown.
  using Names = std::vector<std::string_view>;

  /// Skips to the first row that has the heading `key`.
  NumberTable(std::filesystem::path path, const Names& key,
              TableRules rules = TableRules::kCurrent);

  bool is_version1() const { return rules_ == TableRules::kVersion1; }

  /// Throws if the heading appears twice, or states a unit in brackets that is not in `units`.
  std::optional<size_t> column(const Names& names, const Names& units = {});
  /// Says that these columns cannot change the result. Nor can one whose heading begins with
  /// "note".
  void ignore(const Names& names);
  /// Moves to the next row that is not empty. Returns false at the end. Throws unless the row is as
  /// wide as the headings.
  bool next_row();
  /// `is_large` says that values are commonly in the thousands, so that 1.500 is in doubt.
  double number(size_t column, bool is_large = false);
  /// Whether a cell says yes or is a number other than 0. Nothing if it is other text, or empty.
  std::optional<bool> truth(size_t column) const;
  /// Throws if this row has such a value in a column that was neither asked for nor ignored.
  void refuse_unknown_values() const;
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  bool next_line();
  void split();
  void take_headings();
  void note_decimal_mark(std::string_view cell, bool is_large);

  std::filesystem::path path_;
  TableRules rules_;
  std::ifstream file_;
  size_t line_number_ = 0;
  std::string line_;
  char separator_ = ',';
  std::vector<std::string> headings_;
  /// The headings as they were cut, to tell a row that repeats them.
  std::vector<std::string> heading_cells_;
  /// By column, whether it was asked for or ignored.
  std::vector<bool> known_;
  /// Without the empty ones at the end, which `width_` counts.
  std::vector<std::string_view> cells_;
  size_t width_ = 0;
  char decimal_mark_ = 0;
  bool decimal_mark_is_certain_ = false;
  /// The first number such as 1,500, and its line.
  std::string doubtful_;
  size_t doubtful_line_ = 0;
};

}  // namespace halvard
