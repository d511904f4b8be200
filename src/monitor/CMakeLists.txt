find_library(EVENT_HTTP_LIBRARY libevent_extra.a REQUIRED)
find_library(EVENT_CORE_LIBRARY libevent_core.a REQUIRED)
farpipe_add_library(monitor farpipe_client ${EVENT_HTTP_LIBRARY} ${EVENT_CORE_LIBRARY})

# Each file of the status page becomes a string literal that monitor.cc includes.
foreach(name index.html status.css status.js charts.js meters.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${name})
  file(READ page/${name} text)
  file(CONFIGURE OUTPUT page/${name}.inc CONTENT "R\"page(@text@)page\"" @ONLY)
endforeach()
target_include_directories(farpipe_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
