#pragma once

#include "base/codec.hpp"

// It needs what the codec includes.
#include <msgpack/adaptor/set.hpp>
