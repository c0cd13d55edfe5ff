#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/instrument/table_text.hpp"

namespace halvard {

/// Reads a text table of numbers as spreadsheets and scripts save it: cut by commas, semicolons,
/// tabs or spaces, with or without quotes, titles, comments, empty rows and decimal commas.
/// Every failure is an `Error` that names the file and the line.
class NumberTable {
 public:
  /// The headings a column may have, in lower case and without punctuation. The first is shown.
  using Names = std::vector<std::string_view>;

  struct Unit {
    Names names;
    /// Others that a title or comment may state.
    Names rivals;
  };

  /// Skips to the row of headings, which has `key`. Where a title has that word too, `others` tell
  /// them apart.
  NumberTable(std::filesystem::path path, const Names& key, TableRules rules = TableRules::kCurrent,
              const Names& others = {});

  bool is_version1() const { return rules_ == TableRules::kVersion1; }
  bool is_after_version2() const { return rules_ > TableRules::kVersion2; }

  /// Throws if the heading appears twice, or if it or the text above the rows states another unit.
  std::optional<size_t> column(const Names& names, const Unit& unit = {});
  /// Says that these columns cannot change the result. Nor can one whose heading begins with
  /// "note".
  void ignore(const Names& names);
  /// The same for columns of free text, which like a note must not state another unit.
  void ignore_remarks(const Names& names);
  bool states_unit(size_t column) const;
  /// Moves to the next row that is not empty. Returns false at the end. Throws unless the row is as
  /// wide as the headings.
  bool next_row();
  /// `is_large` says that values are commonly in the thousands, so that 1.500 is in doubt.
  /// Throws if the file's end may have cut it short.
  double number(size_t column, bool is_large = false);
  /// For a column that must list certain numbers once each, so that a cut shows by itself.
  double key(size_t column) { return parse(column, false); }
  /// Whether a cell says yes or is a number other than 0. Nothing if it is other text, or empty.
  std::optional<bool> truth(size_t column) const;
  /// Throws if this row has anything but 0 or no in a column that was neither asked for nor
  /// ignored.
  void refuse_unknown_values() const;
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  enum class Use : uint8_t { kUnknown, kIgnored, kRemarks, kApplied };

  bool is_among(std::string_view text, const Names& names) const;
  std::string_view cell(size_t column) const {
    return column < cells_.size() ? cells_[column] : "";
  }
  std::optional<size_t> find(const Names& names) const;
  void split();
  void join_quoted_lines();
  double parse(size_t column, bool is_large);
  bool take_headings(const Names& key);
  size_t find_headings(const Names& key, const Names& others);
  bool is_measurement(std::span<const TableText::Word> before, std::string_view gap) const;
  void refuse_rival(const std::string& line, size_t line_number) const;
  void refuse_rivals_in_headings() const;
  void refuse_rivals_in_remarks();
  void check_width() const;
  [[noreturn]] void fail_at(size_t line_number, std::string_view cause) const;
  void note_decimal_mark(std::string_view cell, bool is_large);

  TableRules rules_;
  TableText text_;
  /// The lines above the first row, with the headings' own left empty.
  std::vector<std::string> preface_;
  size_t headings_line_ = 0;
  /// By column, the last that was looked through.
  std::map<size_t, std::string> remarks_;
  std::string line_;
  char separator_ = ',';
  std::vector<std::string> headings_;
  /// The headings as they were cut, to tell a row that repeats them.
  std::vector<std::string> heading_cells_;
  size_t heading_width_ = 0;
  std::vector<Use> uses_;
  /// Those of the columns that were asked for.
  Names units_;
  /// The headings among them that state no unit, which no title or comment may then contradict.
  std::vector<std::pair<std::string, Unit>> unstated_;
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
