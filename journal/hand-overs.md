# A thread wakes only for work that would wait
