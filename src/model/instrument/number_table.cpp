#include "model/instrument/number_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>

#include "base/error.hpp"

namespace halvard {
namespace {

constexpr size_t kMaxTitleLines = 200;
constexpr size_t kMaxLineBytes = 65'536;
constexpr size_t kShownCharacters = 40;

std::string_view trim(std::string_view text) {
  constexpr std::string_view kPadding = " \t\r\"'";
  text.remove_prefix(std::min(text.find_first_not_of(kPadding), text.size()));
  return text.substr(0, text.find_last_not_of(kPadding) + 1);
}

/// "Two-Theta" becomes "twotheta".
std::string letters_of(std::string_view text) {
  std::string letters;
  for (const char letter : text) {
    const auto code = static_cast<unsigned char>(letter);
    if (std::isalnum(code) != 0) letters += static_cast<char>(std::tolower(code));
  }
  return letters;
}

bool is_among(std::string_view text, const NumberTable::Names& names) {
  return std::ranges::find(names, letters_of(text)) != names.end();
}

/// A spreadsheet's error, such as #N/A or #DIV/0!, is a value that is wrong, and no comment.
bool is_comment(std::string_view line) {
  const size_t mark = line.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ/0", 1);
  const bool error = line.starts_with("#N/A") ||
                     (mark > 1 && mark < line.size() && (line[mark] == '!' || line[mark] == '?'));
  return line.starts_with('#') && !error;
}

size_t unit_start(std::string_view heading) {
  return std::min(heading.find_first_of("(["), heading.size());
}

}  // namespace

NumberTable::NumberTable(std::filesystem::path path, const Names& key, TableRules rules)
    : path_(std::move(path)), rules_(rules), file_(path_) {
  if (!file_ || !std::filesystem::is_regular_file(path_)) {
    throw Error("cannot read {}", path_.string());
  }
  while (line_number_ < kMaxTitleLines && next_line()) {
    // numpy and gnuplot write the headings as a comment.
    if (line_.starts_with('#')) line_.erase(0, 1);
    for (const char separator : {'\t', ';', ',', '|', ' '}) {
      separator_ = separator;
      split();
      take_headings();
      if (headings_.size() > 1 && column(key)) return;
    }
  }
  throw Error("{}: found no row of headings with '{}'; the file must be UTF-8 text", path_.string(),
              key.front());
}

void NumberTable::take_headings() {
  headings_.clear();
  bool in_unit = false;
  for (const std::string_view cell : cells_) {
    // Between spaces, a unit in brackets belongs to the heading before it.
    if (separator_ == ' ' && !is_version1() && !headings_.empty() &&
        (in_unit || unit_start(cell) == 0)) {
      headings_.back().append(" ").append(cell);
    } else {
      headings_.emplace_back(cell);
    }
    const std::string& heading = headings_.back();
    in_unit = unit_start(heading) < heading.size() && heading.find_first_of(")]") == heading.npos;
  }
  heading_cells_.assign(cells_.begin(), cells_.end());
  known_.assign(headings_.size(), false);
}

void NumberTable::fail(std::string_view cause) const {
  throw Error("{}:{}: {}", path_.string(), line_number_, cause);
}

bool NumberTable::next_line() {
  ++line_number_;
  line_.clear();
  std::streambuf& text = *file_.rdbuf();
  int letter = text.sbumpc();
  if (letter == EOF) return false;
  for (; letter != EOF && letter != '\n' && letter != '\r'; letter = text.sbumpc()) {
    if (line_.size() == kMaxLineBytes) fail("this line is too long for a table");
    line_ += static_cast<char>(letter);
  }
  if (letter == '\r' && text.sgetc() == '\n') text.sbumpc();
  return true;
}

void NumberTable::split() {
  cells_.clear();
  const std::string_view line = line_;
  bool quoted = false;
  size_t start = 0;
  for (size_t at = 0; at <= line.size(); ++at) {
    if (at < line.size() && line[at] == '"') quoted = !quoted;
    const bool cut = at == line.size() || (!quoted && line[at] == separator_) ||
                     (separator_ == ' ' && line[at] == '\t');
    if (!cut) continue;
    const std::string_view cell = trim(line.substr(start, at - start));
    if (separator_ != ' ' || !cell.empty()) cells_.push_back(cell);
    start = at + 1;
  }
  width_ = cells_.size();
  while (!cells_.empty() && cells_.back().empty()) cells_.pop_back();
}

std::optional<size_t> NumberTable::column(const Names& names, const Names& units) {
  std::optional<size_t> found;
  for (size_t index = 0; index < headings_.size(); ++index) {
    const std::string_view heading = headings_[index];
    if (!is_among(heading.substr(0, unit_start(heading)), names)) continue;
    if (found) fail(fmt::format("'{}' and '{}' name the same column", headings_[*found], heading));
    const std::string_view unit = heading.substr(unit_start(heading));
    if (!units.empty() && !letters_of(unit).empty() && !is_among(unit, units)) {
      fail(fmt::format("'{}' must be in {}", heading, units.front()));
    }
    found = index;
    known_[index] = true;
  }
  return found;
}

void NumberTable::ignore(const Names& names) {
  for (size_t index = 0; index < headings_.size(); ++index) {
    const std::string_view heading = headings_[index];
    // pandas writes its row numbers first, under no heading.
    if (is_among(heading.substr(0, unit_start(heading)), names) ||
        (index == 0 && heading.empty()) || letters_of(heading).starts_with("note") ||
        letters_of(heading).starts_with("unnamed0"))
      known_[index] = true;
  }
}

std::optional<bool> NumberTable::truth(size_t column) const {
  const std::string_view cell = column < cells_.size() ? cells_[column] : "";
  if (is_among(cell, {"true", "yes", "y", "on"})) return true;
  if (is_among(cell, {"false", "no", "n", "off"})) return false;
  const std::string_view mantissa = cell.substr(0, cell.find_first_of("eE"));
  if (cell.find_first_not_of("0123456789+-.,eE\u2212") != cell.npos ||
      mantissa.find_first_of("0123456789") == cell.npos)
    return std::nullopt;
  return mantissa.find_first_of("123456789") != cell.npos;
}

void NumberTable::refuse_unknown_values() const {
  for (size_t index = 0; index < cells_.size(); ++index) {
    if (known_[index] || !truth(index).value_or(false)) continue;
    fail(
        fmt::format("the column '{0}' is not one that is applied, and its {1:?} might change the "
                    "result; remove it, or head it 'note_{0}'",
                    headings_[index], cells_[index].substr(0, kShownCharacters)));
  }
}

bool NumberTable::next_row() {
  while (next_line()) {
    if (is_comment(trim(line_))) continue;
    split();
    if (cells_.empty() || std::ranges::equal(cells_, heading_cells_)) continue;
    if (cells_.size() > headings_.size() || (width_ < headings_.size() && !is_version1())) {
      fail(fmt::format("this row has {} values for {} headings: {}", cells_.size(),
                       headings_.size(), fmt::join(headings_, " | ")));
    }
    return true;
  }
  if (!doubtful_.empty() && !decimal_mark_is_certain_) {
    line_number_ = doubtful_line_;
    fail(fmt::format(
        "the {} in '{}' may mark decimals or thousands; write no thousands separator, or a fourth "
        "decimal",
        decimal_mark_ == '.' ? "point" : "comma", doubtful_));
  }
  return false;
}

void NumberTable::note_decimal_mark(std::string_view cell, bool is_large) {
  const size_t mark = cell.find_first_of(".,");
  if (mark == std::string_view::npos) return;
  if (decimal_mark_ != 0 && decimal_mark_ != cell[mark]) {
    fail(fmt::format("'{}' has '{}' where earlier numbers have '{}'; write no thousands separator",
                     cell, cell[mark], decimal_mark_));
  }
  decimal_mark_ = cell[mark];
  const std::string_view whole = cell.substr(0, mark).substr(cell.starts_with('-') ? 1 : 0);
  // Where a semicolon cuts the cells, a point may well mark thousands.
  const bool plain_point = decimal_mark_ == '.' &&
                           (is_version1() || separator_ == ',' || (separator_ != ';' && !is_large));
  if (plain_point || cell.size() - mark != 4 || whole.size() > 3 || whole == "0") {
    decimal_mark_is_certain_ = true;
  } else if (doubtful_.empty()) {
    doubtful_ = cell;
    doubtful_line_ = line_number_;
  }
}

double NumberTable::number(size_t column, bool is_large) {
  if (column >= cells_.size() || cells_[column].empty()) {
    fail(fmt::format("'{}' has no value", headings_[column]));
  }
  const std::string_view cell = cells_[column];
  std::string digits(cell.substr(cell.starts_with('+') ? 1 : 0));
  constexpr std::string_view kMinusSign = "\u2212";
  if (digits.starts_with(kMinusSign)) digits.replace(0, kMinusSign.size(), "-");
  std::ranges::replace(digits, ',', '.');
  double value = 0;
  const char* end = digits.data() + digits.size();
  const auto [stop, error] = std::from_chars(digits.data(), end, value);
  if (error != std::errc() || stop != end || !std::isfinite(value)) {
    fail(fmt::format("'{}' must be a plain number, not {:?}", headings_[column],
                     cell.substr(0, kShownCharacters)));
  }
  note_decimal_mark(cell, is_large);
  return value;
}

}  // namespace halvard
