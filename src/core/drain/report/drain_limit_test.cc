#include "drain/report/drain_limit.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/units.h"

namespace cutover {
namespace {

using testing::HasSubstr;

class DrainLimitTest : public testing::Test {
 protected:
  // Sizes are in GiB, and the rate in GiB/s.
  void AddHosts(uint32_t rack, int count, uint64_t rate, uint64_t outgoing, uint64_t free) {
    for (int index = 0; index < count; ++index) {
      fleet_.hosts.push_back({fmt::format("h{}", fleet_.hosts.size()), rack, rate * kGiB,
                              outgoing * kGiB, free * kGiB});
    }
  }

  void ExpectLimit(double seconds, const std::string& method) {
    const DrainLimit limit = ComputeDrainLimit(fleet_).value_or(DrainLimit());
    EXPECT_NEAR(limit.seconds, seconds, 1e-6);
    EXPECT_THAT(limit.method, HasSubstr(method));
  }

  FleetLinks fleet_;
};

TEST_F(DrainLimitTest, LargestSourceSetsItWhenTheRestHasRoom) {
  AddHosts(0, 3, 2, 10, 0);
  AddHosts(0, 1, 2, 40, 0);
  AddHosts(1, 4, 2, 0, 100);
  ExpectLimit(20, "40 GiB over the link of source h3 at 2 GiB/s");
}

TEST_F(DrainLimitTest, UplinkCarriesOnlyWhatItsOwnRackCannotHold) {
  AddHosts(0, 4, 2, 10, 0);
  AddHosts(1, 4, 2, 0, 100);
  fleet_.uplink_rates[0] = kGiB;
  ExpectLimit(40, "the uplink of rack 0");
  AddHosts(0, 1, 2, 0, 15);
  ExpectLimit(25, "25 GiB over the uplink of rack 0");
  fleet_.hosts.back().free_bytes = kTiB;
  ExpectLimit(40.0 / 3, "the uplink of rack 0");
}

TEST_F(DrainLimitTest, DownlinksCountOnlyAsFarAsTheirRacksHaveRoom) {
  AddHosts(0, 10, 10, 10, 0);
  AddHosts(1, 4, 10, 0, 100);
  AddHosts(2, 4, 10, 0, 5);
  fleet_.uplink_rates = {{1, 2 * kGiB}, {2, 2 * kGiB}};
  ExpectLimit(40, "the downlink of 1 rack, and into 4 destinations until they are full");
}

TEST_F(DrainLimitTest, SlowDestinationsAddTheirRates) {
  AddHosts(0, 3, 4, 36, 0);
  AddHosts(1, 2, 4, 0, 100);
  AddHosts(1, 1, 1, 0, 100);
  ExpectLimit(12, "108 GiB over the links of 3 destinations at 9 GiB/s");
}

TEST_F(DrainLimitTest, EquallyTightLinksFormOneCut) {
  AddHosts(0, 3, 1, 5, 0);
  AddHosts(1, 3, 1, 0, 100);
  ExpectLimit(5, "and 2 more like it");
  EXPECT_EQ(ComputeDrainLimit(fleet_).value_or(DrainLimit()).bytes_per_second, 3 * kGiB);
}

TEST_F(DrainLimitTest, IsUnknownWithoutRatesOrRoom) {
  AddHosts(0, 1, 0, 10, 0);
  AddHosts(1, 1, 0, 0, 10);
  EXPECT_FALSE(ComputeDrainLimit(fleet_).has_value());
  fleet_.hosts[0].link_rate = kGiB;
  ExpectLimit(10, "source h0");
  fleet_.hosts[1].free_bytes -= 1;
  EXPECT_FALSE(ComputeDrainLimit(fleet_).has_value());
}

}  // namespace
}  // namespace cutover
