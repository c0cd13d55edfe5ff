#include "model/instrument/export_pattern.hpp"

#include <algorithm>
#include <vector>

#include "base/error.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard {
namespace {

/// File systems allow 255, and the names of partial files and supplements are longer.
constexpr size_t kMaxFileNameBytes = 200;
constexpr size_t kMaxPatternFolders = 16;
/// The least that a value may be cut to. A run's number fits it.
constexpr size_t kLeastValueBytes = 20;

/// A name in braces, and the text before it. The last of a file's or folder's name has only text.
struct PatternPiece {
  std::string_view text;
  std::string name;
  size_t digits = 0;
};

struct PatternName {
  std::vector<PatternPiece> pieces;
  /// For each of its values.
  size_t value_bytes = 0;
};

PatternName parse_pattern_name(std::string_view text) {
  PatternName parsed;
  size_t fixed_bytes = 0;
  while (true) {
    const size_t open = text.find_first_of("{}");
    PatternPiece& piece = parsed.pieces.emplace_back(PatternPiece{text.substr(0, open)});
    fixed_bytes += piece.text.size();
    if (open == std::string_view::npos) break;
    const size_t close = text.find('}', open + 1);
    if (text[open] == '}' || close == std::string_view::npos) throw Error("a brace has no partner");
    piece.name = text.substr(open + 1, close - open - 1);
    if (piece.name.size() == 6 && piece.name >= "run:01" && piece.name <= "run:09") {
      piece.digits = static_cast<size_t>(piece.name.back() - '0');
      piece.name = "run";
    }
    if (const auto cause = check_name(piece.name)) throw Error("{}", *cause);
    text.remove_prefix(close + 1);
  }
  const size_t values = parsed.pieces.size() - 1;
  if (fixed_bytes + values * kLeastValueBytes > kMaxFileNameBytes)
    throw Error("the name of a file or a folder could have over {} bytes", kMaxFileNameBytes);
  parsed.value_bytes = (kMaxFileNameBytes - fixed_bytes) / std::max<size_t>(values, 1);
  return parsed;
}

std::vector<PatternName> parse_pattern(std::string_view pattern) {
  if (!pattern.starts_with('/'))
    throw Error("it must begin with '/', since it means the same place on every host");
  if (pattern.ends_with('/')) throw Error("it must end in a file's name, such as {{run}}.nxs");
  if (pattern.find('\0') != std::string_view::npos) throw Error("it has a null character");
  std::vector<PatternName> names;
  for (size_t slash = 0; slash != std::string_view::npos; slash = pattern.find('/')) {
    if (names.size() > kMaxPatternFolders)
      throw Error("it has over {} folders", kMaxPatternFolders);
    pattern.remove_prefix(slash + 1);
    names.push_back(parse_pattern_name(pattern.substr(0, pattern.find('/'))));
  }
  return names;
}

/// It is also a name that Windows takes, and that neither hides a file nor looks like an option.
std::string as_file_name(std::string text, size_t most_bytes) {
  if (text.size() > most_bytes) {
    // Not within a character of UTF-8.
    while (most_bytes > 0 && (static_cast<uint8_t>(text[most_bytes]) & 0xC0U) == 0x80) --most_bytes;
    text.resize(most_bytes);
  }
  if (text.empty()) return "unknown";
  const auto is_unsafe = [](char letter) {
    return static_cast<uint8_t>(letter) < ' ' ||
           std::string_view("/\\:*?\"<>|\x7f").find(letter) != std::string_view::npos;
  };
  std::ranges::replace_if(text, is_unsafe, '_');
  // The control characters U+0080 to U+009F take two bytes.
  for (size_t at = 0; at + 1 < text.size(); ++at) {
    if (text[at] == '\xC2' && (static_cast<uint8_t>(text[at + 1]) & 0xE0U) == 0x80)
      text.replace(at, 2, "_");
  }
  if (text.front() == '-') text.front() = '_';
  for (char* edge : {&text.front(), &text.back()}) {
    if (*edge == '.' || *edge == ' ') *edge = '_';
  }
  return text;
}

}  // namespace

std::optional<std::string> check_export_pattern(std::string_view pattern) try {
  for (const PatternName& name : parse_pattern(pattern)) {
    if (std::ranges::count(name.pieces, "run", &PatternPiece::name) > 0) return std::nullopt;
  }
  throw Error("it must have {{run}}, so that each run gets a file of its own");
} catch (const Error& error) {
  return fmt::format("the path of 'export': {}", error.what());
}

std::string fill_export_pattern(std::string_view pattern,
                                const std::map<std::string, std::string>& values) {
  std::string path;
  for (const PatternName& name : parse_pattern(pattern)) {
    path += '/';
    for (const PatternPiece& piece : name.pieces) {
      path += piece.text;
      if (piece.name.empty()) continue;
      const auto value = values.find(piece.name);
      const std::string text =
          as_file_name(value == values.end() ? "" : value->second, name.value_bytes);
      path.append(piece.digits - std::min(piece.digits, text.size()), '0').append(text);
    }
  }
  return path;
}

}  // namespace halvard
