#pragma once

#include "formats/commands.hpp"
#include "model/instrument/instrument.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// What the API calls it.
std::string_view command_name(Command::Kind kind);

/// Whether the description in force bears on a request's command. Throws a `Refusal`.
bool needs_description(const Json& json);

/// The command that a request's body asks for, without who gave it. Throws a `Refusal`.
/// `settings` are those in force, with their tables' values, if it needs them.
Command parse_command(const Instrument& instrument, const Json& json,
                      const Settings& settings = {});

// The keys of `set_histogram` and of `set_mask`. The histogram is not checked. Both throw a
// `Refusal`.
HistogramSpec parse_binning(const Instrument& instrument, const Fields& fields);
std::vector<PixelRange> parse_mask(const Instrument& instrument, const Fields& fields);

/// What asks for the answer that a command has had, if it has an id. Throws a `Refusal`.
std::optional<Command> recall_of(const Json& json);

}  // namespace halvard::gateway
