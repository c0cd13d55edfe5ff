#include "storage/pieces/receipts.hpp"

#include <openssl/evp.h>
#include <openssl/params.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.hpp"
#include "base/planted.hpp"
#include "model/shares/stripe_layout.hpp"
#include "storage/log/placement.hpp"

namespace halvard::pieces {
namespace {

/// Setting a key up costs several times as much as a signature, so each thread keeps its last.
EVP_MAC_CTX* keyed_with(std::string_view secret) {
  thread_local std::string key;
  thread_local std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context(nullptr,
                                                                            EVP_MAC_CTX_free);
  if (context && key == secret) {
    HALVARD_CHECK(EVP_MAC_init(context.get(), nullptr, 0, nullptr) == 1);
    return context.get();
  }
  key = secret;
  const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr),
                                                          EVP_MAC_free);
  HALVARD_CHECK(hmac != nullptr);
  context.reset(EVP_MAC_CTX_new(hmac.get()));
  std::string digest = "SHA256";
  const std::array settings{OSSL_PARAM_construct_utf8_string("digest", digest.data(), 0),
                            OSSL_PARAM_construct_end()};
  HALVARD_CHECK(EVP_MAC_init(context.get(), reinterpret_cast<const uint8_t*>(key.data()),
                             key.size(), settings.data()) == 1);
  return context.get();
}

}  // namespace

uint64_t sign(std::string_view secret, std::string_view host, const Label& label) {
  const Bytes text = encode(std::pair(std::string(host), label));
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  EVP_MAC_CTX* const context = keyed_with(secret);
  HALVARD_CHECK(EVP_MAC_update(context, text.data(), text.size()) == 1 &&
                EVP_MAC_final(context, digest.data(), nullptr, digest.size()) == 1);
  uint64_t signature = 0;
  std::memcpy(&signature, digest.data(), sizeof signature);
  return signature | 1;
}

std::optional<Listing> list(const Manifest& manifest, const std::string& stream, Mark mark,
                            const log::Roster& roster) {
  if (manifest.pieces.size() > kMaxStripes) return std::nullopt;
  Listing listing{.phase = manifest.phase};
  if (manifest.pieces.empty()) return listing;
  const racks::Rule rule = planted(Bug::kPieceInOneRack) ? racks::Rule() : log::rack_rule(roster);
  for (uint32_t stripe = 0; stripe < manifest.pieces.size(); ++stripe) {
    const Stored& piece = manifest.pieces[stripe];
    if (piece.copies.size() > kCopies) return std::nullopt;
    const Label label{{stream, mark, stripe, piece.hash}, piece.blocks, piece.events};
    Listed& listed = listing.pieces.emplace_back(Listed{piece.hash, piece.blocks});
    std::vector<racks::Site> signers;
    for (const Copy& copy : piece.copies) {
      // By its name, since this process may not have heard of a host that has just joined.
      const std::optional<uint16_t> number = log::number_of(copy.host);
      if (!number || std::ranges::count(listed.keepers, *number) != 0) return std::nullopt;
      listed.keepers.push_back(*number);
      if (!rule.is_enough(signers) && copy.signature == sign(roster.secret, copy.host, label)) {
        signers.push_back(log::site_of(roster, copy.host));
      }
    }
    if (planted(Bug::kListedWithOneReceipt) ? signers.empty() : !rule.is_enough(signers)) {
      return std::nullopt;
    }
  }
  return listing;
}

}  // namespace halvard::pieces
