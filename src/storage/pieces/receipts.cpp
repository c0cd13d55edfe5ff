#include "storage/pieces/receipts.hpp"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.hpp"
#include "base/planted.hpp"
#include "model/shares/stripe_layout.hpp"
#include "storage/log/placement.hpp"

namespace halvard::pieces {

uint64_t sign(std::string_view secret, std::string_view host, const Label& label) {
  const Bytes text = encode(std::pair(std::string(host), label));
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  HALVARD_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), text.data(),
                     text.size(), digest.data(), nullptr) != nullptr);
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
