<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr><GrpHdr><MsgId>message-1</MsgId><CreDtTm>2027-01-10T03:12:20.969+00:00</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><TxInf><RtrId>return-1</RtrId><OrgnlTxId>pay-1</OrgnlTxId>
        <RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt>
        <InstdAgt><FinInstnId><BICFI>BNKADEFF</BICFI></FinInstnId></InstdAgt>
        <RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf></PmtRtr></Document>