"""The controller under a whole fleet. It is real, while agents and coordinators are stand-ins on real TLS sockets."""
