#pragma once

#include "pipeline/ingest/state/state.hpp"

namespace halvard::ingest {

/// Encodes the state for an entry. Hundreds of refusals may be unheard at once, so each is saved as
/// one bit, and only the last keeps its reason. `state` is as it was when this returns.
Bytes encode_state(StreamState& state);

/// Turns the bits of a decoded state back into refusals.
void unpack_refusals(SessionState& session);

}  // namespace halvard::ingest
