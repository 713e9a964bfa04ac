# Loops that share their sockets

Each connection belonged to one event loop, which was kept up to 93% busy. So a stall of that one thread reached every request of its connections, and the loop needed many times the stall's length to make up for it.
An idle connection now belongs to no loop. With each loop frozen for 5 to 50 ms, a twentieth of the time, the p99 fell from 43 ms to 12, for about 2% more of the loops' CPU in calm.
