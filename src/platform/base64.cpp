#include "platform/base64.hpp"

#include <openssl/evp.h>

#include <vector>

namespace halvard::shell {

std::string to_base64(std::string_view bytes) {
  // OpenSSL ends the text with a zero.
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(static_cast<size_t>(EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()),
                                                  reinterpret_cast<const uint8_t*>(bytes.data()),
                                                  static_cast<int>(bytes.size()))));
  return text;
}

Bytes from_base64(const std::string& text) {
  std::vector<uint8_t> bytes(text.size() / 4 * 3);
  const int size = EVP_DecodeBlock(bytes.data(), reinterpret_cast<const uint8_t*>(text.data()),
                                   static_cast<int>(text.size()));
  if (size <= 0) return {};
  // OpenSSL decodes the padding too, as zeros.
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  bytes.resize(static_cast<size_t>(size - padding));
  return Bytes(std::move(bytes));
}

}  // namespace halvard::shell
