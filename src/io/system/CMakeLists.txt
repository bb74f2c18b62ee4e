cutover_add_component(system DEPENDS cutover_base spdlog::spdlog Threads::Threads)
