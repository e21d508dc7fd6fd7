# The state of every bug

The [README](../../README.md#known-issues) says what each open bug does. Released formats: 1 at b6b8831, 2 at b09b0e1, 3 at 05dc9b3 and 4 at 5b892d3d. Bugs 1021 and 1041 to 1046 have no expected-to-fail case yet.

| Bug | Kind | State |
|--:|---|---|
| 900 | Loss | Open |
| 908 | Loss | Open |
| 909 | Loss, Wrong answer | Open |
| 910 | Loss | Open |
| 912 | Loss | Open |
| 913 | Loss | Open |
| 93 | Loss, Wrong answer | Open |
| 242 | Loss | Open |
| 923 | Loss | Fixed |
| 929 | Loss | Open |
| 930 | Loss | Open |
| 931 | Loss | Open |
| 934 | Loss | Open |
| 935 | Loss | Open |
| 936 | Loss | Open |
| 939 | Loss | Open |
| 941 | Loss | Open |
| 950 | Loss | Fixed; its journal entry has a lead that is left |
| 951 | Loss | Open |
| 952 | Loss | Open |
| 953 | Loss | Open |
| 954 | Loss | Open |
| 965 | Loss | Fixed |
| 966 | Loss | Fixed |
| 967 | Loss | Open |
| 968 | Loss | Open |
| 969 | Loss | Open |
| 986 | Loss | Open |
| 456 | Loss | Open |
| 901 | Wrong answer | Open |
| 902 | Wrong answer | Open |
| 903 | Wrong answer | Open |
| 904 | Wrong answer | Open |
| 905 | Wrong answer | Open |
| 906 | Wrong answer | Open |
| 907 | Wrong answer | Open |
| 911 | Wrong answer, Hang | Open |
| 914 | Wrong answer | Open |
| 915 | Wrong answer | Open |
| 916 | Wrong answer | Open |
| 917 | Wrong answer | Open |
| 918 | Wrong answer | Open |
| 919 | Wrong answer | Open |
| 920 | Wrong answer | Open |
| 921 | Wrong answer | Open |
| 922 | Wrong answer | Fixed |
| 924 | Wrong answer | Open |
| 925 | Wrong answer | Open |
| 926 | Wrong answer | Open |
| 927 | Wrong answer | Open |
| 928 | Wrong answer | Open |
| 932 | Wrong answer | Open |
| 933 | Wrong answer | Open |
| 937 | Wrong answer | Open |
| 938 | Wrong answer | Open |
| 940 | Wrong answer | Open |
| 387 | Wrong answer | Open |
| 457 | Wrong answer | Open |
| 942 | Wrong answer | Open |
| 943 | Wrong answer | Open |
| 944 | Wrong answer | Open |
| 945 | Wrong answer | Open |
| 946 | Wrong answer | Open |
| 947 | Wrong answer | Open |
| 948 | Wrong answer | Open |
| 949 | Wrong answer | Open |
| 955 | Wrong answer | Open |
| 531 | Wrong answer | Open |
| 970 | Wrong answer | Fixed; its journal entry has a lead that is left |
| 971 | Wrong answer | Open |
| 972 | Wrong answer | Open |
| 973 | Wrong answer | Open |
| 974 | Wrong answer | Open |
| 975 | Wrong answer | Open |
| 976 | Wrong answer | Open |
| 977 | Wrong answer | Open |
| 978 | Wrong answer | Open |
| 979 | Wrong answer | Open |
| 980 | Wrong answer | Open |
| 981 | Wrong answer | Open |
| 987 | Wrong answer | Open |
| 988 | Wrong answer | Open |
| 989 | Wrong answer | Open |
| 1000 | Wrong answer | Open |
| 1033 | Wrong answer | Open |
| 1034 | Wrong answer | Open |
| 1035 | Wrong answer | Open |
| 1041 | Wrong answer | Open |
| 1042 | Wrong answer | Open |
| 1043 | Wrong answer | Open |
| 1044 | Wrong answer | Open |
| 1045 | Wrong answer | Open |
| 1046 | Wrong answer | Open |
| 990 | Security | Open |
| 991 | Security, Wrong answer | Open |
| 992 | Security | Open |
| 993 | Security | Open |
| 994 | Security | Open |
| 995 | Security | Open |
| 996 | Security | Open |
| 760 | Security | Open |
| 460 | Security | Open |
| 956 | Hang | Open |
| 957 | Hang | Open |
| 958 | Hang | Open |
| 959 | Hang | Open |
| 960 | Hang | Open |
| 961 | Hang | Open |
| 962 | Hang | Open |
| 982 | Hang | Open |
| 983 | Hang | Open |
| 999 | Hang | Open |
| 1001 | Hang | Open |
| 1002 | Hang | Open |
| 1003 | Hang | Open |
| 1004 | Hang | Open |
| 1005 | Hang | Open |
| 1006 | Hang | Open |
| 1007 | Hang | Open |
| 1008 | Hang | Open |
| 1009 | Hang | Open |
| 1010 | Hang | Open |
| 1011 | Hang | Open |
| 1014 | Hang | Open |
| 1015 | Hang | Open |
| 1016 | Hang | Open |
| 1017 | Hang | Open |
| 1018 | Hang | Open |
| 171 | Hang | Open |
| 641 | Hang | Open |
| 88 | Hang | Open |
| 89 | Hang | Open |
| 1022 | Hang | Open |
| 1023 | Hang | Open |
| 1024 | Hang | Open |
| 1025 | Hang | Open |
| 1026 | Hang | Open |
| 1027 | Hang | Open |
| 1028 | Hang | Open |
| 1029 | Hang | Open |
| 1030 | Hang | Open |
| 1031 | Hang | Open |
| 1032 | Hang | Open |
| 963 | Other | Open |
| 964 | Other | Open |
| 984 | Other | Open |
| 985 | Other | Open |
| 997 | Other | Open |
| 998 | Other | Open |
| 1012 | Other | Open |
| 1013 | Other | Open |
| 1019 | Other | Open |
| 1020 | Other | Open |
| 1021 | Other | Open |
| 823 | Other | Open |
| 1036 | Other | Open |
| 1037 | Other | Open |
| 1038 | Other | Open |
| 1039 | Other | Open |
| 1040 | Other | Open |
| 1047 | Other | Open |
| 1100 | Loss | Fixed |
| 1101 | Other | Fixed |
