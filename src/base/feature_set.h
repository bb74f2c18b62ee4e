#pragma once

#include <cstdint>

namespace cutover {

// Defined in base/feature.h, so that a new feature recompiles only its users.
enum class Feature : uint8_t;

// Optional parts of the protocol between hosts. Each host offers a set in its hello, and a session
// has those that both offer. A host of version 0.6.0 offers none.
class FeatureSet {
 public:
  constexpr FeatureSet() = default;
  constexpr explicit FeatureSet(uint64_t bits) : bits_(bits) {}

  // Every feature of this build.
  static FeatureSet GetSupported();

  constexpr bool Has(Feature feature) const { return (bits_ & GetBit(feature)) != 0; }
  constexpr FeatureSet With(Feature feature) const { return FeatureSet(bits_ | GetBit(feature)); }
  constexpr FeatureSet Without(Feature feature) const {
    return FeatureSet(bits_ & ~GetBit(feature));
  }
  constexpr uint64_t GetBits() const { return bits_; }

  constexpr FeatureSet operator&(FeatureSet other) const { return FeatureSet(bits_ & other.bits_); }
  bool operator==(const FeatureSet&) const = default;

 private:
  static constexpr uint64_t GetBit(Feature feature) {
    return uint64_t{1} << static_cast<uint8_t>(feature);
  }

  uint64_t bits_ = 0;
};

}  // namespace cutover
