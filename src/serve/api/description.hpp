#pragma once

// The parts of a description as docs/reference/api.md has them.

#include "model/instrument/instrument.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// Those of a reduction. Throws `Error` if a part is wrong in itself.
Parts parse_trial_parts(const Instrument& first, const Json& json);
/// `settings` are those in force, with their tables' values. Throws a `Refusal` if a part is wrong,
/// or would leave a histogram without its geometry or out of reach.
Parts parse_parts(const Instrument& first, const Settings& settings, const Json& json);

/// The version, and each part that is not the first description's.
Json describe(const Revision& revision);

}  // namespace halvard::gateway
