#pragma once

// An instrument's makeup is which banks, monitors and sources it has. The first description's is
// number 0, and each change between runs makes the next. A makeup is stated as TOML text that says
// how it differs from the first:
//
//   bank = [{ name = "rear", width = 64, height = 64, first_id = 20001 }]
//   monitors = ["after"]
//   sensor_sources = ["cryostat"]
//   retired_banks = ["front"]
//   retired_sources = ["before"]
//
// The timing stream keeps every text, so it alone decides the numbers of new sources. Hosts copy
// them, and start their processes again.

#include <toml++/toml.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

/// The part that has the text which a facility file asks for.
inline constexpr const char* kMakeupPart = "makeup";
/// The key under which a host's copy of a description has the texts so far.
inline constexpr const char* kMakeupsKey = "makeups";
/// The key with which a facility file retires sources of sensors.
inline constexpr const char* kRetiredSourcesKey = "retired_sources";
/// Of all texts together, which are written again at every barrier.
inline constexpr size_t kMaxMakeupBytes = size_t{256} << 10;

/// Those of makeups 1, 2 and so on.
using MakeupTexts = std::vector<std::string>;

struct Makeups : std::enable_shared_from_this<Makeups> {
  MakeupTexts texts;
  /// By number. Added banks and monitors have no geometry here, since that is in parts.
  std::vector<Instrument> instruments;
  /// Every bank that it has had.
  std::vector<Bank> banks;
  BanksById banks_by_id;
};

/// Something was counted with a makeup that came after this process read its description.
struct UnknownMakeup : Error {
  explicit UnknownMakeup(const std::string& name)
      : Error("the banks or sources of {} have changed since this client.toml was read", name),
        instrument(name) {}

  std::string instrument;
};

/// Whether this is `kMakeupPart`, or one of the parts in which a revision keeps the texts so far.
bool is_makeup_part(std::string_view name);
MakeupTexts makeups_in(const Parts& parts);
/// The number of the last of those.
uint32_t makeup_of(const Parts& parts);
/// Keeps the text of `kMakeupPart` as the next, unless it is the last.
void record_makeup(Parts& parts);

const MakeupTexts& makeups_known(const Instrument& instrument);
/// Whether the instrument's own texts begin with those of `parts`.
bool knows_makeups(const Instrument& instrument, const Parts& parts);
/// Throws `UnknownMakeup` unless they do.
void require_makeups(const Instrument& instrument, const Parts& parts);

/// The instrument under the last of `texts`, and able to give the others. `shares` may state those
/// of added sources. Throws `Error` if one uses ids or a name again, or passes a limit.
Instrument with_makeups(const Instrument& instrument, MakeupTexts texts,
                        const toml::table& shares = {});

/// For a program that sends: only the sources that are there. Their numbers are not the log's.
Instrument without_absent_sources(Instrument instrument);

/// The text for an edited `[[instrument]]` table, which is empty if it has the first one's makeup.
std::string makeup_text(const toml::table& first, const toml::table& edited);

}  // namespace halvard
