#pragma once

#include "gateway/fields.hpp"
#include "ingest/commands.hpp"
#include "instrument/instrument.hpp"

namespace halvard::gateway {

/// What the API calls it.
std::string_view command_name(Command::Kind kind);

/// The command that a request's body asks for, without who gave it. Throws a `Refusal`.
Command parse_command(const Instrument& instrument, const Json& json);

}  // namespace halvard::gateway
