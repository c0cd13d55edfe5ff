#include "model/instrument/number_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <utility>

#include "base/error.hpp"

namespace halvard {
namespace {

constexpr size_t kMaxTitleLines = 200;
constexpr size_t kMaxQuotedBytes = 65'536;
constexpr size_t kShownCharacters = 40;

std::string_view trim(std::string_view text) {
  constexpr std::string_view kPadding = " \t\r\"'";
  text.remove_prefix(std::min(text.find_first_not_of(kPadding), text.size()));
  return text.substr(0, text.find_last_not_of(kPadding) + 1);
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

std::string_view name_in(std::string_view heading) {
  return heading.substr(0, unit_start(heading));
}

bool is_number(std::string_view text) {
  return text.find_first_not_of("0123456789+-.,eE\u2212") == text.npos &&
         text.substr(0, text.find_first_of("eE")).find_first_of("0123456789") != text.npos;
}

}  // namespace

NumberTable::NumberTable(std::filesystem::path path, const Names& key, TableRules rules,
                         const Names& others)
    : rules_(rules), text_(std::move(path), rules) {
  headings_line_ = find_headings(key, others);
  text_.rewind();
  while (text_.line_number() < headings_line_) text_.next_line(line_);
  take_headings(key);
}

bool NumberTable::is_among(std::string_view text, const Names& names) const {
  return std::ranges::find(names, text_.letters_of(text)) != names.end();
}

/// Of the lines that have `key`, it takes one that the first row fits, and then one with most of
/// `others`. Earlier rules took the first.
size_t NumberTable::find_headings(const Names& key, const Names& others) {
  std::vector<std::string> lines;
  std::vector<size_t> candidates;
  // Whether `row` has a number under the key of the headings in `candidate`, and is as wide.
  const auto match = [&](size_t candidate, const std::string& row) {
    line_ = lines[candidate];
    take_headings(key);
    line_ = row;
    split();
    const bool is_row = !is_comment(trim(row)) && is_number(cell(find(key).value_or(0)));
    return std::pair(is_row,
                     is_row && cells_.size() <= headings_.size() && width_ >= headings_.size());
  };
  std::string line;
  while (lines.size() < kMaxTitleLines && text_.next_line(line)) {
    if (std::ranges::any_of(candidates, [&](size_t one) { return match(one, line).first; })) break;
    line_ = lines.emplace_back(line);
    if (!take_headings(key)) continue;
    if (!is_after_version2()) return lines.size();
    candidates.push_back(lines.size() - 1);
  }
  if (candidates.empty()) {
    throw Error("{}: found no row of headings with '{}'; the file must be UTF-8 text",
                text_.path().string(), key.front());
  }
  const size_t best = std::ranges::max(candidates, {}, [&](size_t one) {
    // Only comments may stand between the headings and the rows.
    const bool is_last =
        std::all_of(lines.begin() + static_cast<ptrdiff_t>(one) + 1, lines.end(),
                    [&](const std::string& below) {
                      return is_comment(trim(below)) || text_.letters_of(below).empty();
                    });
    const bool fits = match(one, line).second && is_last;
    return std::pair(fits, std::ranges::count_if(others, [&](std::string_view name) {
                       return find({name}).has_value();
                     }));
  });
  preface_ = std::move(lines);
  preface_[best].clear();
  return best + 1;
}

bool NumberTable::take_headings(const Names& key) {
  // numpy and gnuplot write the headings as a comment.
  if (line_.starts_with('#')) line_.erase(0, 1);
  for (const char separator : {'\t', ';', ',', '|', ' '}) {
    separator_ = separator;
    split();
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
    heading_width_ = width_;
    uses_.assign(headings_.size(), Use::kUnknown);
    if (headings_.size() > 1 && find(key)) return true;
  }
  return false;
}

void NumberTable::fail(std::string_view cause) const {
  fail_at(text_.line_number(), cause);
}

void NumberTable::fail_at(size_t line_number, std::string_view cause) const {
  throw Error("{}:{}: {}", text_.path().string(), line_number, cause);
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

/// A spreadsheet puts a cell with line breaks in quotes. Any other odd quote stands for inches.
void NumberTable::join_quoted_lines() {
  if (rules_ <= TableRules::kVersion3 || line_.starts_with('#')) return;
  const auto is_edge = [this](char letter) { return letter == separator_ || letter == '\t'; };
  const size_t first_line = text_.line_number();
  bool quoted = false;
  bool joined = false;
  for (size_t at = 0; at < line_.size() || quoted; ++at) {
    if (at == line_.size()) {
      std::string next;
      if (at > kMaxQuotedBytes || !text_.next_line(next))
        fail_at(first_line, "a quote opens a cell here, and none closes it");
      line_.append(" ").append(next);
      joined = true;
    }
    if (line_[at] != '"') continue;
    if (!quoted) {
      quoted = at == 0 || is_edge(line_[at - 1]);
    } else if (at + 1 < line_.size() && line_[at + 1] == '"') {
      ++at;
    } else {
      quoted = false;
      if (std::exchange(joined, false) && at + 1 < line_.size() && !is_edge(line_[at + 1]))
        fail_at(first_line, "a quote opens a cell here, and none closes it");
    }
  }
}

std::optional<size_t> NumberTable::find(const Names& names) const {
  for (size_t index = 0; index < headings_.size(); ++index) {
    if (is_among(name_in(headings_[index]), names)) return index;
  }
  return std::nullopt;
}

std::optional<size_t> NumberTable::column(const Names& names, const Unit& unit) {
  const std::optional<size_t> found = find(names);
  if (!found) return found;
  const std::string_view heading = headings_[*found];
  for (size_t index = *found + 1; index < headings_.size(); ++index) {
    if (is_among(name_in(headings_[index]), names))
      fail(fmt::format("'{}' and '{}' name the same column", heading, headings_[index]));
  }
  const std::string_view stated = heading.substr(unit_start(heading));
  if (!states_unit(*found)) {
    if (is_after_version2()) unstated_.emplace_back(heading, unit);
    for (size_t index = 0; index < preface_.size(); ++index)
      refuse_rival(preface_[index], index + 1);
  } else if (!unit.names.empty() && !is_among(stated, unit.names)) {
    fail(fmt::format("'{}' must be in {}", heading, unit.names.front()));
  }
  uses_[*found] = Use::kApplied;
  units_.insert(units_.end(), unit.names.begin(), unit.names.end());
  return found;
}

bool NumberTable::states_unit(size_t column) const {
  const std::string_view heading = headings_[column];
  return !text_.letters_of(heading.substr(unit_start(heading))).empty();
}

/// Whether the word after these is the unit of some one thing's size, as in "12.5 mm tubes". A
/// date, a bank's number, the 2 of "l2" and the scale in "in 0.1 mm" are no sizes.
bool NumberTable::is_measurement(std::span<const TableText::Word> before,
                                 std::string_view gap) const {
  const auto is_one_of = [](std::string_view text, const Names& marks) {
    return std::ranges::find(marks, text) != marks.end();
  };
  const auto ends_in_number = [&] { return !before.empty() && is_number(before.back().text); };
  const auto step_back = [&] {
    gap = before.back().gap;
    before = before.first(before.size() - 1);
  };
  if (!ends_in_number() || !is_one_of(gap, {"", " ", "-", "\u00A0", "\u2009", "\u202F"}))
    return false;
  step_back();
  if (ends_in_number() && is_one_of(gap, {".", ",", "/"})) step_back();
  if (before.empty()) return true;
  if (ends_in_number() ? is_one_of(gap, {".", ",", "/", "-", ":"})
                       : gap.empty() && !is_among(before.back().text, {"x"})) {
    return false;
  }
  if (before.size() > 1 && is_among(before.back().text, {"of"})) step_back();
  return !is_among(before.back().text, {"in", "unit", "units", "bank", "panel", "module", "run"});
}

void NumberTable::refuse_rival(const std::string& line, size_t line_number) const {
  if (unstated_.empty()) return;
  const std::vector<TableText::Word> words = text_.words_of(line);
  for (size_t at = 0; at < words.size(); ++at) {
    if (is_measurement(std::span(words).first(at), words[at].gap)) continue;
    const std::string& word = words[at].text;
    for (const auto& [heading, unit] : unstated_) {
      if (!is_among(word, unit.rivals)) continue;
      fail_at(line_number,
              fmt::format("this line says '{0}', but '{1}' must be in {2}; convert the table, or "
                          "if it is in {2}, head the column '{1} ({2})'",
                          word, heading, unit.names.front()));
    }
  }
}

void NumberTable::refuse_rivals_in_headings() const {
  for (size_t index = 0; index < headings_.size(); ++index) {
    if (uses_[index] != Use::kApplied) refuse_rival(headings_[index], headings_line_);
  }
}

void NumberTable::refuse_rivals_in_remarks() {
  if (unstated_.empty()) return;
  for (size_t index = 0; index < cells_.size(); ++index) {
    if (uses_[index] != Use::kRemarks || is_number(cells_[index])) continue;
    std::string& last = remarks_[index];
    if (last != cells_[index]) refuse_rival(last.assign(cells_[index]), text_.line_number());
  }
}

void NumberTable::ignore_remarks(const Names& names) {
  for (size_t index = 0; index < headings_.size(); ++index) {
    if (is_among(name_in(headings_[index]), names) ||
        text_.letters_of(headings_[index]).starts_with("note"))
      uses_[index] = std::max(uses_[index], Use::kRemarks);
  }
}

void NumberTable::ignore(const Names& names) {
  for (size_t index = 0; index < headings_.size(); ++index) {
    const std::string letters = text_.letters_of(headings_[index]);
    // pandas writes its row numbers first, under no heading.
    if (is_among(name_in(headings_[index]), names) || (index == 0 && headings_[0].empty()) ||
        letters.starts_with("note") || letters.starts_with("unnamed0"))
      uses_[index] = std::max(uses_[index], Use::kIgnored);
  }
}

std::optional<bool> NumberTable::truth(size_t column) const {
  const std::string_view text = cell(column);
  if (is_number(text))
    return text.substr(0, text.find_first_of("eE")).find_first_of("123456789") != text.npos;
  if (is_among(text, {"true", "yes", "y", "on"})) return true;
  if (is_among(text, {"false", "no", "n", "off"})) return false;
  return std::nullopt;
}

void NumberTable::refuse_unknown_values() const {
  for (size_t index = 0; index < cells_.size(); ++index) {
    const std::string_view text = cells_[index];
    if (uses_[index] != Use::kUnknown ||
        !truth(index).value_or(is_after_version2() && !text.empty()))
      continue;
    if (is_among(name_in(headings_[index]), {"unit", "units"}) && is_among(text, units_)) continue;
    fail(
        fmt::format("the column '{0}' is not one that is applied, and its {1:?} might change the "
                    "result; remove it, or head it 'note_{0}'",
                    headings_[index], text.substr(0, kShownCharacters)));
  }
}

void NumberTable::check_width() const {
  bool too_wide = cells_.size() > headings_.size();
  // An empty cell more is harmless, unless a comma has cut a number in two and moved the rest on.
  if (!too_wide && is_after_version2() && separator_ == ',' && width_ > heading_width_) {
    for (size_t index = 1; index < cells_.size(); ++index)
      too_wide = too_wide || (uses_[index] != Use::kApplied && is_number(cells_[index]));
  }
  if (too_wide || (width_ < headings_.size() && !is_version1())) {
    fail(fmt::format("this row has {} values for {} headings: {}", width_, headings_.size(),
                     fmt::join(headings_, " | ")));
  }
}

bool NumberTable::next_row() {
  if (text_.line_number() == headings_line_) refuse_rivals_in_headings();
  while (text_.next_line(line_)) {
    join_quoted_lines();
    if (is_comment(trim(line_))) {
      refuse_rival(line_, text_.line_number());
      continue;
    }
    split();
    if (cells_.empty() || std::ranges::equal(cells_, heading_cells_)) continue;
    check_width();
    refuse_rivals_in_remarks();
    return true;
  }
  if (!doubtful_.empty() && !decimal_mark_is_certain_) {
    fail_at(doubtful_line_,
            fmt::format("the {} in '{}' may mark decimals or thousands; write no thousands "
                        "separator, or a fourth decimal",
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
    doubtful_line_ = text_.line_number();
  }
}

double NumberTable::number(size_t column, bool is_large) {
  const double value = parse(column, is_large);
  const std::string_view text = cells_[column];
  if (&text.back() == &line_.back()) text_.refuse_if_cut(text);
  return value;
}

double NumberTable::parse(size_t column, bool is_large) {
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
