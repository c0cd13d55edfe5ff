#pragma once

#include <boost/locale/encoding_utf.hpp>

#include <string>

namespace halvard {

/// What is not UTF-8 is taken for Latin-1, in which older programs write the signs of the degree
/// and the angstrom.
inline std::string as_utf8(const std::string& text) {
  using boost::locale::conv::utf_to_utf;
  if (utf_to_utf<char>(text) == text) return text;
  std::u32string letters;
  for (const char letter : text) letters += static_cast<unsigned char>(letter);
  return utf_to_utf<char>(letters);
}

}  // namespace halvard
