#pragma once

#include <cstdint>
#include <filesystem>
#include <istream>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace halvard {

/// Data was recorded under each of these, so a kept table is read by the rules of its time.
enum class TableRules : uint8_t {
  /// Let short rows pass, took a unit between spaces for a heading and every point for a decimal
  /// mark, and passed over the columns that it did not apply.
  kVersion1,
  /// Passed over letters outside ASCII, text in columns that it did not apply, units in titles and
  /// comments, and a row's empty last cells.
  kVersion2,
  /// Took a number that the end of the file may have cut short, and ended a row inside quotes.
  kVersion3,
  kCurrent,
};

/// The lines of a text file, in UTF-8. The file may be UTF-8, UTF-16 with a byte order mark, or
/// Latin-1. Every failure is an `Error` that names the file.
class TableText {
 public:
  TableText(std::filesystem::path path, TableRules rules);

  /// Returns false at the end.
  bool next_line(std::string& line);
  /// For a caller whose last line ends in `number`. Throws if the file ends there too, with no line
  /// end to show that the number is whole.
  void refuse_if_cut(std::string_view number) const;
  void rewind();
  size_t line_number() const { return line_number_; }
  const std::filesystem::path& path() const { return path_; }

  /// "Two-Theta" becomes "twotheta", and "µs/Å" "usa". Other letters outside ASCII stay.
  std::string letters_of(std::string_view text) const;

  struct Word {
    /// What parts it from the word before.
    std::string gap;
    std::string text;
  };
  /// The runs of digits, and of what else `letters_of` keeps. So "l2-cm" has three.
  std::vector<Word> words_of(std::string_view line) const;

 private:
  std::filesystem::path path_;
  TableRules rules_;
  std::unique_ptr<std::istream> file_;
  size_t line_number_ = 0;
  bool has_line_end_ = true;
};

}  // namespace halvard
