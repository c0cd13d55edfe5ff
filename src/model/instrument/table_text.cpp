#include "model/instrument/table_text.hpp"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <cctype>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/error.hpp"

namespace halvard {
namespace {

using boost::locale::conv::utf_to_utf;

constexpr size_t kMaxLineBytes = 65'536;
constexpr std::string_view kByteOrderMark = "\uFEFF";

bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char code) { return code < 0x80; });
}

std::string from_utf16(std::istream& file, bool is_big_endian) {
  std::u16string units;
  for (int first = file.get(), second = file.get(); second != EOF;
       first = file.get(), second = file.get()) {
    units += static_cast<char16_t>(is_big_endian ? first << 8 | second : second << 8 | first);
  }
  return utf_to_utf<char>(units);
}

std::string from_latin1(std::string_view text) {
  std::u32string codes;
  for (const unsigned char code : text) codes += code;
  return utf_to_utf<char>(codes);
}

/// Spaces, quotes, dashes, the degree sign, superscripts and the like.
bool is_punctuation(char32_t code) {
  return code < 0xC0 || (code >= 0x2000 && code < 0x20A0) || (code >= 0x2200 && code < 0x2300) ||
         (code >= 0x3000 && code < 0x3005) || code == 0xFEFF;
}

}  // namespace

TableText::TableText(std::filesystem::path path, TableRules rules)
    : path_(std::move(path)), rules_(rules), file_(std::make_unique<std::ifstream>(path_)) {
  if (!*file_ || !std::filesystem::is_regular_file(path_)) {
    throw Error("cannot read {}", path_.string());
  }
  const int first = file_->get();
  const int second = file_->get();
  if (rules_ >= TableRules::kVersion3 && std::min(first, second) == 0xFE && first + second == 0x1FD)
    file_ = std::make_unique<std::istringstream>(from_utf16(*file_, first == 0xFE));
  rewind();
}

void TableText::rewind() {
  file_->clear();
  file_->seekg(0);
  line_number_ = 0;
}

bool TableText::next_line(std::string& line) {
  ++line_number_;
  line.clear();
  std::streambuf& text = *file_->rdbuf();
  int letter = text.sbumpc();
  if (letter == EOF) return false;
  for (; letter != EOF && letter != '\n' && letter != '\r'; letter = text.sbumpc()) {
    if (line.size() == kMaxLineBytes)
      throw Error("{}:{}: this line is too long for a table", path_.string(), line_number_);
    line += static_cast<char>(letter);
  }
  has_line_end_ = letter != EOF;
  if (letter == '\r' && text.sgetc() == '\n') text.sbumpc();
  if (rules_ < TableRules::kVersion3) return true;

  if (line.find('\0') != line.npos) {
    throw Error("{}:{}: this is not UTF-8 text, nor UTF-16 with a byte order mark", path_.string(),
                line_number_);
  }
  if (!is_ascii(line) && utf_to_utf<char>(line) != line) line = from_latin1(line);
  if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
  return true;
}

void TableText::refuse_if_cut(std::string_view number) const {
  if (has_line_end_ || rules_ <= TableRules::kVersion3) return;
  throw Error(
      "{}:{}: the file ends in {:?} with no line end, so that number may have been cut short; if "
      "it is whole, add a line break after it",
      path_.string(), line_number_, number);
}

std::string TableText::letters_of(std::string_view text) const {
  std::u32string letters;
  // Earlier rules had no encoding, and passed over each byte outside ASCII.
  const std::string known = rules_ >= TableRules::kVersion3 ? std::string(text) : from_latin1(text);
  for (const char32_t code : utf_to_utf<char32_t>(known)) {
    if (code < 0x80) {
      const auto ascii = static_cast<int>(code);
      if (std::isalnum(ascii) != 0) letters += static_cast<char32_t>(std::tolower(ascii));
    } else if (rules_ < TableRules::kVersion3) {
      continue;
    } else if (code == U'\u00B5' || code == U'\u03BC') {
      letters += U'u';
    } else if (code == U'\u00C5' || code == U'\u00E5' || code == U'\u212B') {
      letters += U'a';
    } else if (!is_punctuation(code)) {
      letters += code;
    }
  }
  return utf_to_utf<char>(letters);
}

std::vector<TableText::Word> TableText::words_of(std::string_view line) const {
  const auto is_digit = [](char letter) { return letter >= '0' && letter <= '9'; };
  std::vector<Word> words;
  std::string gap;
  for (const char32_t code : utf_to_utf<char32_t>(std::string(line))) {
    const std::string letter = utf_to_utf<char>(std::u32string{code});
    // Chinese and Japanese put no space before a unit.
    const bool ideograph = code >= 0x3000 && code < 0xA000;
    if (ideograph || letters_of(letter).empty()) {
      gap += letter;
      continue;
    }
    if (words.empty() || !gap.empty() || is_digit(letter[0]) != is_digit(words.back().text[0]))
      words.push_back({.gap = std::exchange(gap, {})});
    words.back().text += letter;
  }
  return words;
}

}  // namespace halvard
