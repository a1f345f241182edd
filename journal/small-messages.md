# Small messages between ranks that share a core

With eight blocks a core, `krylov` took about twice as long as on 0.5.0's greenlets. One step of it makes 14 calls, and each read
the processor clock and the message library's counter twice. Now only a phase reads them. On one core a step went from 3.1 to 4.3 times its
computing to 2.6 to 3.3.
