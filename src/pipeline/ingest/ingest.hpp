#pragma once

#include <memory>
#include <vector>

#include "model/instrument/instrument.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"
#include "storage/log/client.hpp"

namespace halvard {

/// The role that checks what sources send and saves it in the log, cuts windows, and records
/// commands. It keeps nothing but what is in the log, so any ingest can take any stream over.
/// While `objection` gives a sentence for their pulse, events are held back. Late ones are judged
/// as of the last pulse there can be. `on_outgrown` is called once the log has a later makeup than
/// `instrument`. The ingest goes on for the sources that it knows.
/// While `awaits_edit` holds, it takes no start of a run, and the sender tries again.
std::unique_ptr<Role> make_ingest(Env& env, Instrument instrument, log::Roster roster,
                                  std::function<std::string(Pulse)> objection = {},
                                  std::function<void()> on_outgrown = {},
                                  std::function<bool()> awaits_edit = {});

}  // namespace halvard
